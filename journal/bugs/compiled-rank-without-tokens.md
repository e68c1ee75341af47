# Compiled, a rank with no tokens left out its combine

Found by a tester, a model that had written none of the code. The other ranks waited for it, and then all failed with "calls do not match".

**Cause.** Its result was empty and the operator pure, so the compiler dropped it.

**Fix.** Every call is kept, by the pass of [compiled-experts-swapped](compiled-experts-swapped.md).

**Test.** `compiled_as_eager` in `tests/torch_backend/uneven_experts.py`.
