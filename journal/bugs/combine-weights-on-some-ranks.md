# `topk_weights` on only some ranks hung those

Found by a tester, a model that had written none of the code. They waited for the group's timeout, while the others returned.

**Cause.** The weights travel in a second call, which the first did not announce.

**Fix.** The first call's label says whether one follows, so all ranks get a mismatch.

**Test.** `test_an_argument_is_honoured_or_refused[weights_on_some_ranks_fail_all]` in `tests/torch_backend/test_deep_ep.py`.
