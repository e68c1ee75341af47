# `job move` counted a spare that no schedule could reach

Found by a tester, a model that had written none of the code.

**How it showed.** Two hosts were to move, and one of the two spares was behind a drained switch. The order was accepted, and only one host moved.

**Cause.** The reform passed such a spare over, but the count of spares did not.

**Fix.** Both ask the same question, and so does the move off a sick host.

**Cost.** None.

**Test.** `test_a_move_counts_on_no_spare_that_no_schedule_can_reach` in `tests/client/simulation/test_who_goes_on.py`.
