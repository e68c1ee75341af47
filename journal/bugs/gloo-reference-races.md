# A comparison with Gloo failed once, on Gloo's own value

A model found it in a run on PyTorch 2.14. In `tests/torch_backend/like_gloo.py`, one element of a second result differed by 2 on all ranks, and by a ninth of Gloo's value.

**Cause,** inferred from those figures. Only the sum of a `TwoTensor`'s second tensor fits them: it is 20 there, and Gloo's was 18. The subclass makes two calls and returns
one handle, so on Gloo the second sum may race with the broadcast after it. It was not reproduced.

**Fix.** That case is checked against the exact sums, and no longer against Gloo.
