# A spare crashed after `add_param_group`

A tester, which was a model that had written none of the code, found it. PyTorch raised `ValueError` as the spare loaded.

**Cause.** Its optimizer had fewer groups than the image.

**Fix.** The groups are put back by [the walk over a model's contents](module-attributes-not-put-back.md), before any `load_state_dict`.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[AddsAGroup]` in `tests/torch_backend/test_saving.py`.
