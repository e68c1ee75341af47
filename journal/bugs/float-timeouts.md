# A timeout in seconds raised `AttributeError` in PyTorch

A tester, which was a model that had written none of the code, found it in 0.4.0.

**Cause.** PyTorch's bindings take a float of seconds wherever they take a `timedelta`. This backend's methods are Python, so nothing converted it.
`work.wait(5.0)` failed only if the call was still open.

**Fix.** Each method that takes a timeout converts it first, with `durations.as_timedelta`. Anything else is a `TypeError`, before it can change the group.

**Test.** `timeouts_in_seconds` in `tests/torch_backend/like_gloo.py`.
