# A spare waited for ever with no controller

Found by a tester, a model that had written none of the code. It came with [an earlier fix](spare-exits-though-all-members-died.md).

**How it showed.** The members' hosts died after a run, and then the only controller did. The spare never ended.

**Cause.** Each question that got no answer started its wait for the lost hosts anew.

**Fix.** Once it has heard of a lost host, only word of a living member does so.

**Test.** `test_a_spare_of_lost_members_gives_up_though_the_controllers_are_lost_too` in `tests/client/simulation/test_between_runs.py`.
