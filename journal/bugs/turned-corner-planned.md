# A corner that named receivers first was planned the wrong way round

Found by a tester, a model that had written none of the code. [Narrowing the names of axes](sender-rows-refused.md) had let `dst_rank\src_rank` and `dst_server` through again.

**Cause.** Only one whole name from a short list counted.

**Fix.** Each half of a corner is read as a name, and so is any single word that starts with a side and an underscore.

**Test.** `test_a_pivot_is_refused_if_the_names_of_its_axes_say_that_rows_receive` in `tests/model/test_nothing_dropped.py`.
