# `ZeroRedundancyOptimizer` ended a `Job` with PyTorch's own error

A tester, which was a model that had written none of the code, found it. The manual was silent.

**Cause.** Its `state_dict()` needs a gather first. Its step both makes calls and changes the parameters, so it fits neither side of a commit.

**Fix.** It is refused by name, with advice.

**Test.** `test_an_optimizer_whose_step_makes_calls_is_refused` in `tests/torch_backend/test_used_parameters.py`.
