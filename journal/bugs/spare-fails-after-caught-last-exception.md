# A spare fails if the members catch the exception that ends their last run

A tester, which is a model, found it on real processes, also in 0.5.0. The members stop early by raising in `compute`, catch that, and exit with 0. The spare raises "this spare's job has ended in an error" and exits with 1, so a launcher may call the job failed. No state is lost.

**Cause.** A member tells the controllers that it has finished only if its last run made its last step (`has_ended` in `client/resting.py`). Otherwise the spare sees only that the members have left.

**Fix.** Open. None was tried. A member that exits with 0 after an exception may have been told to stop, and be started again. Its exit alone must not end the launch.

**Test.** `test_a_spare_ends_well_if_the_members_catch_the_exception_of_their_last_run`, which is expected to fail.

**Closed.** A program now stops early with [`until`](../one-run.md), and its spares exit with 0. After an exception they raise, as the manual says. `tests/client/simulation/test_one_run.py` has both cases.
