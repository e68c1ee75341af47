# A `Job` refused a TorchScript layer, with no clear reason

A tester, which was a model that had written none of the code, found it. The message named a missing attribute of `OrderedDictWrapper`.

**Cause.** Such a layer keeps its buffers in C++.

**Fix.** Its attributes are read and written by name.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[HasAScriptedLayer]` in `tests/torch_backend/test_saving.py`.
