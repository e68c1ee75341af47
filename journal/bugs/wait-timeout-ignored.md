# `wait(timeout)` was ignored behind another group's call

Found by a tester, a model that had written none of the code. A wait of 2 s took 50 s.

**Cause.** It broke its group, and then waited for a queue that did not notice.

**Fix.** As in [death-unreported-behind-other-group](death-unreported-behind-other-group.md).

**Test.** `test_a_waits_timeout_holds_behind_another_group` in `tests/torch_backend/test_queued.py`.
