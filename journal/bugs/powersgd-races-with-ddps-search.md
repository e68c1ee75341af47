# PowerSGD with `find_unused_parameters=True` fails with "calls do not match"

A tester, which was a model, saw it with no fault. It is PyTorch's race, and no bug of this backend.

**Cause.** The hook makes its later all-reduces in a future's callback. DDP makes the all-reduce of its search on the backward pass's thread, in the same group. Nothing orders the two, so ranks can differ.

**On Gloo,** with PyTorch 2.13, three ranks and 300 steps of one linear layer, two runs of three aborted with a message of the wrong size. Both runs without the search finished.

**Test.** `hook_that_waits_in_its_callback` in `tests/torch_backend/every_call.py` runs both with their order fixed.
