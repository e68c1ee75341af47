# A failed receive of single characters hung

Found by a tester, a model that had written none of the code. Its group's thread had ended.

**Cause.** Marking the output made a Python string of the code point 0xFFFFFFFF, which raised.

**Fix.** The mark is copied from an array, so no value is made.

**Test.** `test_a_failure_sets_every_bit_of_any_type` and `test_a_receive_of_characters_can_fail` in `tests/client/test_dtypes.py`.
