# Equal long doubles were called different

Found by a tester, a model that had written none of the code.

**How it showed.** `run` raised `StateError` with no fault.

**Cause.** The digest included the six bytes of padding in each element.

**Fix.** They are cleared first.

**Test.** `test_a_digest_ignores_the_padding_of_long_doubles` in `tests/client/test_state.py`.
