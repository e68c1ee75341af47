# A layer that the loop made is parted from its other name

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** A load replaces it with a copy.

**Fix.** It is [filled in place](loops-list-comes-back-as-copy.md), with its tables and parameters.

**Test.** `test_a_layer_that_the_loop_made_for_a_hook_keeps_its_other_name` in `tests/torch_backend/test_reached_edges.py`.
