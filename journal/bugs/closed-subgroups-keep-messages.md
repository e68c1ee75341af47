# Subgroups that closed in order kept their unreceived messages for good

Found by a tester, a model that had written none of the code.

**Cause.** Each left them to a reform that might never come, so a rank grew by 193 MiB over 180 subgroups.

**Fix.** They are kept only until the program goes on. The cause was a try at [that fix](subgroup-message-lost-by-parent-reform.md), whose entry has the tests and costs.
