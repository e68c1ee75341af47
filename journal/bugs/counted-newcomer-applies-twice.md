# A newcomer whose call counted stayed one

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** Its first all-reduce raised `OutcomeUnknown` and counted. It was still sent the state, and applied that step
twice.

**Cause.** The rank judged itself before it asked to reform, when the step was in doubt.

**Fix.** The controller judges it, from the step that it has just settled. See [the rule for
newcomers](newcomer-after-barrier.md).

**Test.** `a_newcomers_first_call_raises_and_counts` in `tests/client/simulation/test_programs.py`, which also catches the bug
when it is planted again.
