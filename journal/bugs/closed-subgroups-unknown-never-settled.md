# A closed subgroup's `OutcomeUnknown` was never settled if the parent had raised too

A tester, which was a model that had written none of the code, found it. Four ranks held the sum, and one kept its input.

**Cause.** A reform asked only about the subgroup that `counted` was about.

**Fix.** Each parent's next reform asks about every subgroup with such an error. The program may have gone on with the buffer since, so a result
is delivered only if the buffer is unchanged.

**Cost.** A call in place that raises `OutcomeUnknown` hashes its buffer.

**Test.** `test_a_closed_subgroups_call_is_settled_though_the_parents_has_raised` in `tests/client/simulation/test_counted.py`.
