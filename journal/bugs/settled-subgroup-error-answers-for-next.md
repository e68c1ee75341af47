# A subgroup's settled error answered for its next one

A tester, which was a model that had written none of the code, found it. The parent's reform said that a sum counted which had never begun.

**Cause.** A subgroup's error stood until a call had *started* there, and the next was refused.

**Fix.** A generation's first error also ends the standing of those before it.

**Test.** `test_an_error_that_a_subgroups_reform_has_settled_does_not_answer_for_its_next` in `tests/client/simulation/test_counted.py`.
