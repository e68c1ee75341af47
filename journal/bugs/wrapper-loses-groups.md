# A wrapper's learning rates had no effect after a lost host

A tester, which is a model, found it. The wrapper linked to its optimizer's `param_groups` again in `load_state_dict`.

**Cause.** The `Job` then gave the optimizer its first list back, and the wrapper kept the new one.

**Fix.** A wrapper's links to a part that is taken out move to the part that replaces it, three levels deep.

**Not built.** Keeping the new list would break the loop's own references to the first.

**Test.** `LinksToItsOptimizersGroups`, in `tests/torch_backend/`.
