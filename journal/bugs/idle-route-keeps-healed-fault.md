# A listener's unused route keeps a healed fault's deadline

**Open.** Found by a tester, a model that had written none of the code. A cut of 6.5 s during a restart failed the group 19 s after it had healed.
No fix has been tried.

**Cause,** by reading. It is that of [the route that resumes for ever](idle-route-resumes-for-ever.md), whose test shows the other symptom.
