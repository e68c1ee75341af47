# A closed subgroup's message was lost on a rank that only polled, or stood by

Found by a tester, a model that had written none of the code.

**Cause.** The parent's reform handed such messages over only after a failure that had raised on this rank.

**Fix.** Every reform hands them over. The cause was a try at [that fix](subgroup-message-lost-by-parent-reform.md), whose entry has the tests and costs.
