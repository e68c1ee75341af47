# A subgroup's pin discarded an accepted submit

Found by a tester, a model that had written none of the code. Both requests succeeded, and the job stayed on its old workload without the new `avoid_links`.

**Cause.** Every pin ends the job's unanswered requests. A single schedule's pin was refused only if one of them had groups.

**Fix.** It is refused unless it would have replaced each of those requests whole, had they been answered first. That covers a job's first submit too.

**Test.** `test_the_pin_of_a_part_does_not_end_an_accepted_submit` in `tests/control/test_printed_versions.py`.
