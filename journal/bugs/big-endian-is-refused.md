# Calls that only move data refused the other byte order

Found by a tester, a model that had written none of the code. The manual allows any type.

**Cause.** The check for reductions stood where every call passes.

**Fix.** Only reductions and experts' ids need this machine's order. The order is part of the type's name, so ranks that differ in it are
told.

**Test.** `test_the_other_byte_order_is_moved_but_never_mixed_with_this_one` in `tests/client/test_dtypes.py`.
