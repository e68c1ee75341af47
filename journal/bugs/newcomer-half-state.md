# A newcomer with one of the state's four arrays was said to have it

A tester, which was a model that had written none of the code, found it in the first fix of [the rule for
newcomers](newcomer-after-barrier.md). 0.3.0 did not have it.

**How it showed.** The ranks agreed on the step with an all-reduce, and then broadcast four arrays. The first broadcast raised on
the newcomer, and counted. It went on with three arrays of zeros.

**Cause.** The rule asked only that the calls which had begun should count. An error also ends the sharing, so the rest never
begin.

**Fix.** A broadcast or receive must have returned. And what a rank gives before the first of them may be part of the sharing, so
that must be a collective that has returned, unless all ranks are newcomers.

**Test.** `test_a_call_that_raised_may_have_cut_the_sharing_short` in `tests/client/test_reform_rules.py`.
