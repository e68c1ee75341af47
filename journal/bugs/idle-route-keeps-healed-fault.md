# A listener's unused route kept a healed fault's deadline

Found by a tester, a model that had written none of the code. A cut of 6.5 s and a restart failed the group 19 s after the cut had healed.

**Cause, fix and test.** Those of [the route that resumed for ever](idle-route-resumes-for-ever.md).

**A wrong test.** The first one failed for another reason: the simulator's agents never repeat what a cut has dropped. Now nothing is sent during the cut, and without the fix it fails
with the tester's error.
