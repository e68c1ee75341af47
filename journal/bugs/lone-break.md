# A rank that left a `Job`'s loop alone met the others' calls, or hung them

A tester, which was a model that had written none of the code, found it. Its sum after the loop was paired with a sum in the others' step. If it broke after the step and came to a barrier, all waited for 30 minutes.

**Cause.** Calls after the loop used the steps' subgroups, and nobody was told until the `Job` was closed.

**Fix.** Leaving closes those subgroups and makes others. It also starts a labelled barrier in the launch's group, on a thread (`client/torch/leaving.py`). If that fails, the rank leaves the launch,
whatever its program is doing. Calls between the loop's head and `with step:` are refused.
The new subgroups also allow calls after all ranks have caught an exception from `with step:` and left.

**Test.** `test_a_rank_that_breaks_alone_meets_no_call_of_a_step` in `tests/torch_backend/test_outliving.py`.
