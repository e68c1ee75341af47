# A module keeps a hook whose handle the loop has dropped

**Found by** a tester, which is a model. A try removed the hook, set its own `handle` to None, and failed. The weights were wrong, with no error.

**Cause.** A load puts the hook back, but not the loop's variable. A spare lacks the handle too. The manual says to keep it on a module.

**Open.** Refusing a repeat that does not remove the hook again was not built: it would end jobs whose monitors only log, as [the opposite check](sampling-monitor-refused.md) does.

**Test.** `test_a_hook_whose_handle_the_loop_has_dropped_is_removed_again` is expected to fail.
