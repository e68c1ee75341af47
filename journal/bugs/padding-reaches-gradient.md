# A padding row's result reached a gradient

Found by a tester, a model that had written none of the code. An undefined result made its weight's gradient NaN.

**Cause.** Going backward, the padding's zeros were multiplied by it.

**Fix.** A row whose gradient is all zeros gives zeros, whatever its result and weight.

**Test.** `test_an_argument_is_honoured_or_refused[padding_reaches_no_gradient]`.
