# After a restore, an agent's restart ended a job that had all of its ranks

Found by a tester, a model that had written none of the code.

**How it showed.** The job had started since the backup. A `reform()` of all ranks failed too, though the manual allows it.

**Cause.** Catching up needed an earlier record of the launch, and refused ranks that were resuming.

**Fix.** If all ranks of a launch outside `run` ask from one generation, the record is built from their requests.

**Cost.** None.

**Test.** `test_a_plain_launch_with_all_of_its_ranks_goes_on_from_what_a_restore_has_lost` in `tests/client/simulation/test_who_goes_on.py`.
