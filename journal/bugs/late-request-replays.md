# An abandoned try of a DELETE removed a later job

Found by a tester, a model that had written none of the code. After a 7 s outage the kernel delivered the first try, long after its retry had been
answered.

**Cause.** Requests had no identity and no deadline.

**Fix.** The four rules at the head of `control/state/changes.py`: tickets from the leader's own clock, lanes, receipts that are stored with the
change, and no overtaking. They cover `collect`, `drain` and every other change, and agents' registrations and reports of links. A late heartbeat no
longer brings back an agent that was replaced. The client resets a connection that it abandons, and a plain request is dropped if its caller has hung
up.

Rejected on paper: ids alone, which do not stop a try of a command that failed or was killed. And refusing whatever any later request has overtaken,
which starves a long upload.

**Test.** `tests/control/test_late_requests.py`.

**Cost.** One more round trip, and one small record in the same commit, for each change.
