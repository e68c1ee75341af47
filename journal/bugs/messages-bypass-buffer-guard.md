# A message and another call on one buffer were not ordered

Testers, which were models, showed it with no fault. A ring that called `isend(buffer)` and then `irecv(buffer)` passed on the wrong rank's value, and a send of a started
all-reduce's output carried the old bytes. A failed receive also set every bit of a send's input.

**Cause.** Only collectives entered `Hazards`.

**Fix.** Messages enter it too. A send waits for earlier writers, as a collective does. A receive cannot wait as it starts, since a ring's sends all wait for receives.
So it takes its message aside, and writes it once the earlier calls have succeeded. If one fails, the message goes to `unreceived`. Refusing such programs would have been simpler,
but the same calls are ordered among collectives, and under PyTorch.

**What the first try got wrong.** The random programs showed that a receive behind a call of a subgroup that had been closed marked that call's input. A receive that only listens is
no failure once a planned reform has cancelled it, or the next receive on its buffer would be refused.

**Cost.** A look-up by address for each message, which does not grow with the messages in flight on other buffers. `isend` can now block.

**Tests.** `tests/client/simulation/test_buffers.py`, and the random programs of `mixed.py` there.
