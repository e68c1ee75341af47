# Plain `torch.compile` crashed on a placement that was an array

Found by a tester, a model that had written none of the code. So did a tensor, and numpy's integers in a list or as `num_experts`. 0.3.0 was right.

**Cause.** Since the fix for [caches](compiled-cache-other-size.md), the rank's own experts are counted while tracing. Dynamo takes all of these for
tensors, so the count was one too.

**Fix.** A dispatch with such an argument leaves the graph. With `fullgraph=True` that is an error, as it always was.

**Test.** `placements_that_are_not_plain_numbers` in `tests/torch_backend/compiled_experts.py`.
