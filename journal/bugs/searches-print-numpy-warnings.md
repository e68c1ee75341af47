# `place` and `plan` could print NumPy's warnings

A lead from a tester, a model that had written none of the code.

**Causes.** In `place`, a pair with no route had an infinite toll, which times no bytes is not a number. In `plan`, the search for nearby relays divided by the
largest load, which is 0 if no relay has a buffer.

**Fix.** Such a toll is large but finite, and no load changes no length.

**Test.** `tests/place/test_no_warnings.py`.
