# A call on a failed call's buffer blamed its own healthy rank

Found by a tester, a model that had written none of the code. Release 0.5.0 has it too.

**How it showed.** Host a starts a sum with c, and passes the same buffer to a call or a message with b. c is killed. Both a and b got `kind="aborted"` and `hosts=("a",)`. The text named c, but as "rank 1", which in the second group is b.

**Cause.** The second call's error was made from the first one's text alone, and its group was aborted with no cause.

**Fix.** That error takes the first one's fields, and the abort passes them on. This holds for collectives, dispatches, sends and receives, also if the first group has been closed. The text drops the rank numbers of another group.

**Limit.** If the two calls belong to different `connect()`s, the ids of one may mean nothing in the other. The fields are then [not passed on](call-behind-another-connection-blames-healthy-rank.md): the peers hear that this rank could not make its call, and the text names the lost host.

**Test.** `test_a_call_on_a_failed_calls_buffer_names_the_lost_host` in `tests/client/simulation/test_hearsay.py`. The tester's script passes on real processes.
