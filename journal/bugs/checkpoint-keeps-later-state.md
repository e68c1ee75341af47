# Survivors kept a later step's state when a `Job` went back to its checkpoint

A tester, which was a model that had written none of the code, found it. A layer stayed frozen on the survivors and not on the spares, so it got half of its gradient.

**Cause.** Before `restore()`, only gradients, modes and DDP's record were reset.

**Fix.** Each process keeps an image of the state as it was given, and loads that first. So all call `restore()` as a new process would.

**Cost.** With `restore=`, memory for one more copy of the first state.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[NamesOnlyItsOptimizer]` in `tests/torch_backend/test_saving.py`. Each case goes back to that image.
