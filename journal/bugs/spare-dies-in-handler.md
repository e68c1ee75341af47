# A spare died in an exception's handler

Found by a tester, a model that had written none of the code.

**How it showed.** Printing the exception that had ended an epoch raised `AttributeError`.

**Cause.** The spare's exception was made without `__init__`.

**Fix.** The class is called with no arguments, if it allows that. Otherwise its attributes are still unset.

**Test.** `test_a_spares_exception_has_its_defaults` in `tests/client/simulation/test_missed_runs.py`.
