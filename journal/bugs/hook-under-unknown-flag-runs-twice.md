# A spare ran a hook twice if its tensor had changed and its flag was unknown

**Found by** a model, as it fixed [the case of a known flag](flagged-hook-runs-twice.md).

**Cause.** The digest of the hook's tensors differed, so the spare's own hook was taken for a second one.

**Fix.** Two hooks that hold the very same objects are alike, whatever those contain. That was once undone [with other changes](filling-in-place-broke-ordinary-loops.md), though no find was due to it.

**Cost.** A loop that adds one function with one tensor to one module twice is refused if a failure falls between, as it is without the tensor.

**Test.** `test_a_spare_does_not_run_a_hook_with_a_changing_tensor_twice` in `tests/torch_backend/test_reached_edges.py`.
