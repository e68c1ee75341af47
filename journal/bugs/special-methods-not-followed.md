# The globals of some functions that a pass calls are not put back

**Found by** a tester, which is a model, on real processes. A spare had their first values, with no error.

**Cause.** The search follows methods by their names. It skips special methods such as `__getitem__`, `__init__` and `__enter__`, a named object's methods, and a class's attribute that the loop first sets.

**A failed try.** The search also followed `__getitem__`, `__enter__`, `__exit__` and `__init__`. In one process, that broke a loop which is right today: a timer's `__exit__` printed the global `epoch`, so a spare was given that without the data which it guards. Nothing was tried for named objects' methods.

**Test.** `test_a_global_that_a_special_method_changes_is_put_back` in `tests/torch_backend/test_ordinary_loops.py`, which is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `special_method` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
