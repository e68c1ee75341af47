# A failure left gradients off

**Found by** a tester, which is a model, on real processes. It fell between `set_grad_enabled(False)` and `set_grad_enabled(True)`, and the repeat's backward pass raised.

**Cause.** The mode was not put back.

**Fix.** A try that a failure interrupts ends in the mode that it began in.

**Test.** `test_a_failure_does_not_leave_gradients_off` in `tests/torch_backend/test_ordinary_loops.py`.
