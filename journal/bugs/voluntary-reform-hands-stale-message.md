# A voluntary reform passed a closed subgroup's message off as the parent's

Found by a tester, a model that had written none of the code.

**Cause.** Both were put in `unreceived`, which a program for 0.3.0 replays in the parent. One sender then stayed a step behind.

**Fix.** They come in `unreceived_in_subgroups`. The cause was a try at [that fix](subgroup-message-lost-by-parent-reform.md), whose entry has the tests and costs.
