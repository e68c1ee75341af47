# A module keeps a hook whose handle the loop has dropped

**Found by** a tester, which is a model. A try removed the hook, set its own `handle` to None, and failed. The weights were wrong, with no error.

**Cause.** A load puts the hook back, but not the loop's variable. A spare lacks the handle too. The manual says to keep it on a module.

**Open.** A try refused a repeat that does not remove the hook again. In one process the bug's test passed, but the same loop with a hook that only logs was refused too, as by [the opposite check](sampling-monitor-refused.md). Nor would it help a spare, which has seen no earlier try.

**Test.** `test_a_hook_whose_handle_the_loop_has_dropped_is_removed_again` is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `dropped_handle` in `tests/torch_backend/job/habits.py` gives the same bits.
