# A hook that logs only some tries is refused after a failure

**Found by** a tester, which is a model, on real processes. A monitor added hooks for every third pass. A kill in that pass ended the job with an `InputError`.

**Cause.** The repeat does not add them, just as it would not add [a hook under an unknown flag](entry-flags-not-cleared.md).

**Open.** No fix was tried. The refusal stays, since without it a lost hook gives wrong weights with no error.

**Test.** `test_a_hook_that_logs_only_some_tries_is_not_refused`, expected to fail, in `tests/torch_backend/test_bystanders.py`.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `monitor_that_goes_by_the_clock` in `tests/torch_backend/job/habits.py` gives the same bits.
