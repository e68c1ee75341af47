# A move of a `Job` repeats steps, and drops a background save

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** `job move` with `save_every=20` repeated over 20 steps. It also killed a thread that was writing an earlier checkpoint, which was never written again.

**Cause.** A move is a resume, which kills every worker and goes back one save.

**Fix.** In part. A move now waits up to 60 s for the program's threads. The repeated steps are still open: they are the check that the new workers train as the old ones did, and a step that has not been made twice cannot be compared. To skip them would let a move change the training in silence.

**Cost.** A move with such a thread takes that long, and repeats up to twice `save_every` steps.

**Test.** `test_a_move_keeps_unnamed_variables_and_lets_a_background_save_end` in `tests/torch_backend/job/test_operations.py`. `test_a_move_repeats_no_step` there is expected to fail.
