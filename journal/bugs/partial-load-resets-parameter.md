# Loading half of a module's `state_dict` reset the other half

A tester, which was a model that had written none of the code, found it. A hook that gives missing keys their defaults erased a trained parameter.

**Cause.** Parameters and the rest were loaded by two calls.

**Fix.** Loading waits until every section's image is there, and makes one call. [The module's contents](module-attributes-not-put-back.md) are put back after it.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[DefaultsMissingKeys]` in `tests/torch_backend/test_saving.py`.
