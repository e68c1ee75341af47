# With ops from an enumeration, `max` returned the sum

Found by a tester, a model that had written none of the code. No fault was needed.

**Cause.** The key of kept programs went through numpy, which cut `Op.SUM` and `Op.MAX` to `Op.`.

**Fix.** An op is made a plain string first. Only integers and booleans are described by their bytes; any other option is compiled anew.

**Test.** `test_ops_from_an_enumeration_are_told_apart` in `tests/client/test_hazards.py`.
