# A job that trained in subgroups was rolled back at every reform

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** After a launch had started again, 50 steps in a subgroup left every rank a newcomer, and the manual's code
loaded the checkpoint.

**Cause.** Only the parent's own calls were looked at.

**Fix.** Subgroups' calls count. See [the rule for newcomers](newcomer-after-barrier.md).

**Test.** `the_only_calls_are_in_subgroups` in `tests/client/simulation/test_programs.py`, which also catches the bug when it is
planted again.
