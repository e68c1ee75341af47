# `Buffer.dispatch` ignored its layout

Found by a tester, a model that had written none of the code. Tokens that `is_token_in_rank` left out were sent.

**Cause.** It routed by `topk_idx`, and read only the length of the layout.

**Fix.** It counts the ids, and refuses any part of a layout that differs.

**Test.** `test_an_argument_is_honoured_or_refused[a_layout_that_is_not_the_ids_is_refused]` in `tests/torch_backend/test_deep_ep.py`.

**The other way.** Following the layout would need rows that name no expert of their rank, which the routing cannot express. The cost is one more count of the ids.
