# Two diagnostics missed

Found by a tester, a model that had written none of the code. `monitored_barrier` named a subgroup's own numbers. The NaN check let a dispatch and
complex tensors through.

**Cause.** The barrier's text was never renumbered. The experts' calls took a path of their own, and the check asked for a floating type.

**Fix.** The barrier and a new group's late ranks use global numbers. Every call's inputs are checked, of any type.

**Test.** `diagnostics` in `tests/torch_backend/like_gloo.py`.
