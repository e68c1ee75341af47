# An idle group kept its old schedules

Found by a tester, a model that had written none of the code. Two of them found that its next call failed after a cable or a spine had been replaced by the book. The same cause let it, and new routes, cross a link long after `avoid_links` was confirmed.

**Cause.** A version replaced another only at a commit.

**Fix.** After a second with no call, the root closes the table. A member begins no step on a closed table, and answers each revision with its open call. If all answer with none, the versions change. Any call reopens the table as it was. A group whose direct schedule is for other wiring asks for its own.

**Test.** `tests/simulation/test_idle_versions.py`.

**Another way.** Taking the old version out of the table needs no new field, but the root would then give a short call the direct schedule while another host ran it on the old one.

**Cost.** A call that meets a closed table waits one round trip. A call that some host has already begun, such as a posted receive, still runs on the old version.
