# A layer that the loop made is parted from its other name

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** A load replaces it with a copy.

**Fix.** An image gives each layer and each plain object of the program's a name. A process that still has that object fills it again in place (`client/torch/originals.py`).

**Limits.** A list, a dict or a tensor that the loop made still comes back as a copy. A spare never has the other name.

**Test.** `test_a_layer_that_the_loop_made_for_a_hook_keeps_its_other_name` in `tests/torch_backend/test_reached_edges.py`.
