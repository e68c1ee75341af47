# A cut-off root's error named all healthy hosts

Found by a tester, a model that had written none of the code.

**How it showed.** Its text was right, but `hosts` and `ranks` listed everybody else.

**Cause.** The fields were those that the root could not hear.

**Fix.** The verdict names the root as its cause, and a cause that names hosts stands alone.

**Test.** `test_a_root_that_is_cut_off_names_itself` in `tests/recovery/test_causes.py`.
