# An error named a root that paused, and not the host that had frozen before

Found in [a recorded run](../promises.md#on-f5a62e1), seed 89305, by a model that had written none of the code. A like error was then shown in the simulator. That seed was not run again.

**Cause.** As a slowed call's 30 s end, a member fails it for a short silence of the root. That error left out the trouble which the member already knew of.

**Fix.** It gives that trouble first.

**Test.** `test_a_root_that_pauses_later_does_not_hide_the_host_that_froze` in `tests/simulation/test_one_deadline.py`.
