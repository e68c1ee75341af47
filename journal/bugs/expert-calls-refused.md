# Documented uses of dispatch and combine failed

Found by a tester, a model that had written none of the code. Float8 rows with router gradients, complex rows, and a compiled layer under hooks that
copy saved tensors.

**Cause.** The backward pass summed both gradients whether needed or not. A complex row had three axes. A copy of the route's key did not keep its
handle alive.

**Fix.** Only gradients that some rank needs move, 8-bit ones as float32. Complex rows travel as twice as many reals. Keys bypass the hooks, in a
graph too.

**Test.** `any_rows_and_hooks` in `tests/torch_backend/uneven_experts.py`.

**Costs and other tries.** At first such a key held its pickled handle, which [broke checkpoints](checkpoint-of-compiled-experts.md).
