# The planner did not compile on Python 3.15

**How it showed.** CI's demo from a wheel failed, on conda-forge's newest Python. It did so in three runs before anybody saw it,
because I read only the lists of failed tests, and the demo is not a test. My first guess was a race in Numba's cache, but it failed every time.

**Cause.** Python builds `(*a, *b)` as a list. Numba undoes that on 3.11 and not on 3.15, and a kernel without reference counts cannot make a list.

**Fix.** The kernels add their tuples. With that, the 1,315 tests of the planner and the verifier pass on 3.15.

**Test.** `test_no_kernel_unpacks_into_a_tuple`, which needs no new Python.
