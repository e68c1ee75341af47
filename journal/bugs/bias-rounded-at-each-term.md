# Biases were added in 16 bits

Found by a tester, a model that had written none of the code. 1 + 256 - 256 gave 0 in bfloat16.

**Cause.** Each term was added in place, in the sums' own type.

**Fix.** They are added in float32, and rounded once.

**Test.** `test_an_argument_is_honoured_or_refused[biases_are_rounded_once]` in `tests/torch_backend/test_deep_ep.py`.

**Not done.** The rows' sum is still rounded before the bias comes. Sending wider rows whenever there is a bias would fail where only some ranks have one. `allow_multiple_reduction=False` gives that precision.
