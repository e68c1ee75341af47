# A move stops a healthy job for a variable that it cannot take along

Found by a tester, a model that had written none of the code. The first form of [the rules of a `Job`](../job-rules.md) brought it, and no release has it.

**How it showed.** A list of checkpoints' paths, of futures, or of over 64 tensors made `job move` end in `StateError`.

**Cause.** Only numbers and strings were taken along, and whatever was left was judged as after a failure.

**Fix.** Paths and longer lists are taken along, a list of mere handles is ignored, and any other variable only brings a warning in a move.

**Cost.** Such a variable starts again.

**Test.** `test_a_move_loses_nothing` in `tests/torch_backend/job/test_variables.py`.
