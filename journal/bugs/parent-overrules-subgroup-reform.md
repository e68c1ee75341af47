# A parent's reform says that a step counts, which its subgroup's reform had dropped

**Open.** Found by a tester, a model that had written none of the code. One rank of four was cut off as the step committed. The other three
reformed the subgroup and were told no. All then reformed the parent, which told the fourth yes. 0.3.0 says yes too.

**Cause.** `settle_subgroups` in `control/groups/verdicts.py` takes the highest step that anyone saw, without asking whether that generation
has been settled. The opposite error may be possible too, since `Ledger.settle` does not raise `committed`.

**To try.** No fix has been tried. Let a rank bring the settled step, and let that overrule what others saw.

**Test.** `test_a_parents_reform_keeps_the_verdict_of_its_subgroups` in `tests/client/simulation/test_open_bugs.py`, which is expected to
fail.
