# An error named only 256 of the lost ranks

Found by a tester, a model that had written none of the code. Three racks' ranks were cut short with no sign of it.

**Cause.** The limit for datagrams between agents was also applied to what an agent tells its clients.

**Fix.** The clients get all ranks of all lost hosts, and an answer may be large enough for that.

**Test.** `tests/protocol/test_reasons.py`.
