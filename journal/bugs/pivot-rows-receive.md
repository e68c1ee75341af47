# A pivot table whose rows receive was planned the wrong way round

Found by a tester, a model that had written none of the code. pandas had written `dst` over the row labels, and `src` before the columns'.

**Cause.** The check wanted both words in one corner. The line that names the rows was passed over, and so was a corner of one word.

**Fix.** Either name is enough, also inside a longer one such as `dst_rank`.

**Cost.** A lone corner `dst` that means the columns is refused too, with advice, since pandas writes the same for the rows.

**Test.** `test_a_pivot_is_refused_if_the_names_of_its_axes_say_that_rows_receive` in `tests/model/test_nothing_dropped.py`.
