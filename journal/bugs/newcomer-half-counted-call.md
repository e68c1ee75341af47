# Half of an all-reduce ended a newcomer's standing

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** The first of a long all-reduce's two steps committed. The call did not count, but its rank was no longer a
newcomer.

**Cause.** The guess looked at a call's first step.

**Fix.** It looks at the verdict of the whole call. See [the rule for newcomers](newcomer-after-barrier.md).

**Test.** `test_half_of_a_call_does_not_end_a_newcomers_standing` in `tests/client/test_reform_rules.py`.
