# A death before a first message took 20 s to raise

Found by a tester, a model that had written none of the code.

**How it showed.** Ranks waited in a first `recv`, or in a new subgroup, for a rank that had been killed.

**Cause.** Its agent had seen the exit, but told a group that the rank had never made only that the rank was absent.

**Fix.** The agent remembers the exit with its generation, and answers that generation's groups with it. Without the generation, a replacement that had yet to attach would be taken for dead.

**Test.** `test_a_death_before_a_first_message_or_subgroup_is_not_taken_for_a_silence` in `tests/recovery/test_causes.py`.
