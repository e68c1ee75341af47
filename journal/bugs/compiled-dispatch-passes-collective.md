# Compiled, a combine passed a functional collective on one rank

Found by a tester, a model that had written none of the code. The ranks' calls did not match.

**Cause.** Inductor keeps collectives in order among themselves, and did not know ours for collectives.

**Fix.** The operators are lowered as Inductor's own collective kernels.

**Test.** `compiled_as_eager` in `tests/torch_backend/uneven_experts.py`.

**Costs and other tries.** A separate group for the experts' calls was considered: crossed blocking calls would then deadlock. The lowering uses a
private class, so the test runs on both supported PyTorch versions.
