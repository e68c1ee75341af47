# `ElasticBuffer.combine` summed other ranks' weights

Found by a tester, a model that had written none of the code. A trainer that did not mask got a wrong gradient for its router.

**Cause.** Both buffers had the first one's rule.

**Fix.** The newer buffer zeroes, in the call's turn, each weight whose expert is another rank's.

**Test.** `test_an_argument_is_honoured_or_refused[each_weight_comes_from_its_experts_rank]` in `tests/torch_backend/test_deep_ep.py`.

**Left as it is.** Its dispatch still gives 0 for those weights, where DeepEP gives them whole. The released manual promised the zeros, and a program that counts on them would go wrong in silence. It is listed as a difference.
