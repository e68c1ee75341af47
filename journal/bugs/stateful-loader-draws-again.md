# After a loss, torchdata's `StatefulDataLoader` gave other numbers

A tester, which was a model, suspected it, and the model that fixed it showed it in one process. Later epochs had another order, or dropout had other masks.

**Cause.** A loaded loader makes its iterator later, in the repeated step. That draws a seed and rewinds its generator, after the `Job` has put the generators back.

**Fix.** The `Job` has it make the iterator first. The loader's own generator is now part of the state.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[ResumesItsLoader]` in `tests/torch_backend/test_saving.py`.
