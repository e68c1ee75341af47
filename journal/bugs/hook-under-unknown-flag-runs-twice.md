# A spare ran a hook twice if its tensor had changed and its flag was unknown

**Found by** a model, as it fixed [the case of a known flag](flagged-hook-runs-twice.md).

**Cause.** The digest of the hook's tensors differed, so the spare's own hook was taken for a second one.

**Open.** Two tries took hooks that hold the very same objects for alike, whatever those contain. The first was undone [with other changes](filling-in-place-broke-ordinary-loops.md).

A tester, a model that had written none of the code, broke the second on the testbed, with loops that rightly add one function with one tensor twice, as repeated pruning does. After one lost host a survivor raised. If only the lost rank had the hook, its spare took the second for the first, and trained to wrong weights with no error. Those loops had been right, so this try was undone too.

**Test.** `test_a_spare_does_not_run_a_hook_with_a_changing_tensor_twice` in `tests/torch_backend/test_reached_edges.py` is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `hook_with_a_changing_tensor` in `tests/torch_backend/job/habits.py` gives the same bits.
