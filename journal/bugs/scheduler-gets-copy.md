# A scheduler inside another set the rate of a copy of the optimizer

A tester, which was a model that had written none of the code, found it. The rate never decayed, with no fault.

**Cause.** The outer one's `state_dict` holds the inner one, which was pickled with its optimizer.

**Fix.** Such objects are [put back in place](shared-object-split.md).

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[SavesAReferenceToItsOptimizer]` in `tests/torch_backend/test_saving.py`.
