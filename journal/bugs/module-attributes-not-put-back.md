# A `Job` put back a module's buffers, but not its attributes

A tester, which was a model that had written none of the code, found it. After a host's loss, Qwen3 with dynamic RoPE had its old frequencies and its new cached length, and trained wrongly with no error.

**Cause.** The `Job` saved a list of chosen things: buffers, modes, gradients and an optimizer's settings. Each round of testing found one more.

**Fix.** `client/torch/contents.py` walks all that the modules and optimizers hold as the loop begins, and names each object by its path, which is the same on a spare.
An image has every field that has changed and every tensor. Loading writes them in place. What cannot be pickled is refused by its path after the step that stored it.

**Not built.** Refusing every new closure would refuse transformers, which adds such hooks in a first pass. So a closure is saved if it holds only constants and parts of the state.
Saving unchanged numbers and strings would give a spare the lost host's name and paths.

**Limits.** A module's iterator is refused. It does not look into objects of the standard library that are no containers. Closures [came later](hooks-variables-not-put-back.md).

**Cost.** Saving takes longer for each module and tensor, and a module's tensor attributes are now copied with its buffers.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[CountsInAttributes]` in `tests/torch_backend/test_saving.py`.
