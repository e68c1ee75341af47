# A resume drops the gradient of a named parameter

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A learned temperature outside any module lost its accumulated gradient at one kill, and the weights differed with no warning.

**Cause.** Only modules' gradients were saved.

**Fix.** A named tensor counts as a parameter of one more layer. So does a trained parameter that a wrapper's `state_dict` gives.

**Cost.** None while the gradient is `None`.

**Test.** The case `AccumulatesInAParameterOfNoModule` of `test_a_loop_as_written_ends_with_the_same_bits` in `tests/torch_backend/job/test_unnamed_state.py`.
