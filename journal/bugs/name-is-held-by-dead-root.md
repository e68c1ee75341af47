# An ended launch kept its name for a day

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** Its first host had died, so the end of its first generation was never reported. It could not start on other
hosts.

**Cause.** The controllers took a silent root for one that may be stepping behind a partition.

**Fix.** They do so only if none of the launch's hosts is heard, and not all of their agents are known to have ended.

**Test.** `a_launch_whose_first_host_died_starts_elsewhere` in `tests/client/simulation/test_programs.py`, which also catches the
bug when it is planted again.

**What is left.** Hosts that all lose power cannot be told from hosts behind a partition, and keep the name for a day. Freeing it
sooner would let two launches run at once.
