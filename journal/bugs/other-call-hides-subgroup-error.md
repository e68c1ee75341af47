# Any call hid a subgroup's error from `counted`

A tester, which was a model that had written none of the code, found it in the first fix of [what `counted` is
about](counted-is-of-another-call.md).

**How it showed.** A subgroup's all-reduce failed, and its parent reformed. Two ranks that passed messages in another subgroup
meanwhile were told true, and applied NaN.

**Cause.** A call in any of the launch's groups was taken to show that the program had dealt with the error.

**Fix.** Only a call in the group that raised does. If several subgroups have raised and their verdicts differ, `counted` is
unknown.

**Test.** `a_subgroups_call_raises_and_its_parent_reforms` in `tests/client/simulation/test_programs.py`.
