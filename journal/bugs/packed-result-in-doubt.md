# Under PyTorch, `OutcomeUnknown` left a list of outputs marked and not exact

A tester, which was a model that had written none of the code, found it. A gather into one tensor was exact.

**Cause.** A packed result was copied out only after a success.

**Fix.** It is also copied out when the call is in doubt, unless that would replace the input.

**Test.** `test_a_result_that_is_in_doubt_is_exact` in `tests/torch_backend/test_in_flight.py`.
