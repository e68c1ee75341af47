# A `Job` did not see a model in a wrapper's slots or closure, or one that nobody named

A tester, which was a model that had written none of the code, found it. A repeated step added its gradients twice. An unnamed optimizer or scheduler started afresh on a spare.

**Cause.** The search read only `__dict__`.

**Fix.** It reads slots too. Besides, the garbage collector lists every module, optimizer, scheduler and scaler (`client/torch/job/unnamed.py`). Those that work on the state's tensors join the state.
The rest are digested after each step, and a change is refused.

**Not built.** PyTorch's global hooks miss what never runs, such as an average of the weights, and `torch.compile` traces them.

**A failed try.** Filtering the collector's list through `itertools.tee` left a cycle that held every object. The loop's generator was then not closed at a `break`.

**Limits.** Objects that the loop made were [noticed late](late-module-unnoticed.md) at first.

**Cost.** One full collection at the start, and a digest of each unnamed model in every step.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[NamesOnlyClosures]` in `tests/torch_backend/test_saving.py`. That file also tests the refusals.
