# Cached code crashed after a job changed its size

Found by a tester, a model that had written none of the code. A compiled dispatch ran on two ranks, and then failed on four.

**Cause.** The length of `expert_counts` came from the group, and the cache's key has only the operator's arguments.

**Fix.** The number of the rank's own experts is an argument.

**Test.** `test_the_shapes_of_a_dispatch_depend_on_its_arguments_alone` in `tests/torch_backend/test_compiled_experts.py`.
