# A named tensor that had grown was put back in the wrong size

A tester, which was a model that had written none of the code, found it. Its one old element was spread over the new ones.

**Cause.** Loading used `copy_`.

**Fix.** A tensor gets back [its place and shape](flat-gradients-detached.md).

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[GrowsATensor]` in `tests/torch_backend/test_saving.py`.
