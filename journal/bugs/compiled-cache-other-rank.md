# A rank loaded another rank's compiled dispatch

Found by a tester, a model that had written none of the code. With an uneven placement and a shared cache, the later rank crashed.

**Cause.** As in [compiled-cache-other-size](compiled-cache-other-size.md).

**Fix.** The same.

**Test.** The same.
