# Under DDP, a distant rank of a mesh got no error

A tester, which was a model that had written none of the code, found it. The rank still waited in its backward pass 60 s after a host's death.

**Cause.** A failed bucket counted as an error that the program had seen, so the rank ignored [alarms](mesh-rank-never-hears.md).
Three more bugs came from the alarm being an aborted subgroup, which can be neither repeated nor withdrawn.

**Fix.** An alarm is now a state. A rank that has met a loss keeps telling its agent in which groups it has made no call since. The agent adds that to its answer when a root asks why
the rank is absent, and the root tells those who wait. A call heeds it unless the program had seen that loss before making the call. An error counts as seen only once it leaves the backward pass,
on the main thread or on the one that makes the call.

**Not built.** A list of waiting ranks at the controllers would be simpler, but an error must not need a controller.

**Cost.** One more datagram and two more messages between client and agent, all sent only after a loss. While a rank has a whole group that it has not used since, it connects to its agent four times a second.
A rank that never had the error cannot wait over 20 s for such a rank's next call in a group: nothing tells that from a rank that will never come.

**Test.** `test_after_a_loss[every_way_of_waiting_ends]` in `tests/torch_backend/test_losing.py`.
