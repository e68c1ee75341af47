# `autograd.grad(inputs=...)` skips the combine of a rank that left its experts out

Found by the model that rewrote the operators. The other ranks go backward through the combine, and all fail with "calls do not match". So does 0.3.0.

**Cause.** Autograd runs only the steps that lead to the inputs. On a rank that got no row and skipped its experts, the combine leads to none.

**Open.** That rank cannot know which layer an unused input belongs to. Running the experts on no rows avoids it.

**Test.** `test_ranks_may_differ_going_backward[chosen_gradients_with_an_idle_rank]` in `tests/torch_backend/test_compiled_experts.py` is expected to fail.
