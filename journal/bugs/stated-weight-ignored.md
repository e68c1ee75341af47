# `job submit` ignored a weight of 1

Found by a tester, a model that had written none of the code. A job kept its earlier weight.

**Cause.** The file's default could not be told from a stated 1.

**Fix.** The default is no weight.

**Test.** `test_a_weight_of_one_in_the_file_counts` in `tests/control/test_operator.py`.
