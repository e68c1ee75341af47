# Replacements forget that a checkpoint is old

Found by a tester, a model that had written none of the code.

**How it showed.** By reading. Only the first run saved a checkpoint. Each host restarted in turn in the second, and all did in the third.

**Cause.** Each run took its first step from its members, and a replacement never learned it.

**Fix.** Every process takes it over from its admission.

**Test.** `test_replacements_know_which_checkpoints_are_too_old` in `tests/client/simulation/test_between_runs.py`.
