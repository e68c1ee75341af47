# A former member hid the loss of a last copy

Found by a tester, a model that had written none of the code.

**How it showed.** Two hosts paused for 8 s, and the reform did not wait for them.

**Cause.** An idle process repeated what it had held many steps before, and holdings had no numbers.

**Fix.** They have, and count only at or above the floor. See [custody](../custody.md).

**Test.** `test_a_former_members_old_images_do_not_end_the_wait` in `tests/client/simulation/test_custody.py`.
