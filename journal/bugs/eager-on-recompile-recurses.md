# Under the stance `eager_on_recompile`, a compiled dispatch recursed for ever

Found by a tester, a model that had written none of the code. It came with the fix for [frozen layers](frozen-compiled-experts-disagree.md).

**Cause.** To leave a graph, a function called a disabled form of itself. Dynamo had compiled it into just that call, and under this stance it runs
compiled code even where it is disabled.

**Fix.** The function, and all that it calls, is only ever traced into a caller's graph (`eager_form` in `client/torch/experts/tracing.py`).

**Test.** `eager_once_warmed_up` in `tests/torch_backend/compiled_experts.py`.
