# A confirmed message was lost when the error came in a sibling subgroup

Found by a tester, a model that had written none of the code.

**Cause.** A subgroup left its messages to the parent only if its own process had read a failure of it by the close.

**Fix.** It keeps them however it closes. The cause was a try at [that fix](subgroup-message-lost-by-parent-reform.md), whose entry has the tests and costs.
