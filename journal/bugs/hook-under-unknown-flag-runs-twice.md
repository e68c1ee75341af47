# A spare ran a hook twice if its tensor had changed and its flag was unknown

**Open.** The change that this describes [was undone](filling-in-place-broke-ordinary-loops.md).

**Found by** a model, as it fixed [the case of a known flag](flagged-hook-runs-twice.md).

**Cause.** The digest of the hook's tensors differed, so the spare's own hook was taken for a second one.

**The try.** Two hooks that hold the very same objects are alike, whatever those contain.

**Cost.** A loop that adds one function with one tensor to one module twice is refused if a failure falls between, as it is without the tensor.

**Test.** `test_a_spare_does_not_run_a_hook_with_a_changing_tensor_twice` is expected to fail.
