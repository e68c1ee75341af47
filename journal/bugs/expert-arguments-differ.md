# Ranks that differed in `weights` or `by_expert` got a result

Found by a tester, a model that had written none of the code. One rank forgot `weights`, and all got a half-weighted sum.

**Cause.** Neither was in the label that agents compare.

**Fix.** Both are.

**Test.** `test_one_ranks_mistake_is_named_on_every_rank` in `tests/client/test_experts.py`.
