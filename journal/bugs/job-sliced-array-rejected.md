# A sliced array in a named dict is taken for unnamed state

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** `permutation(n)[rank::size]` in a named dict stopped a correct job with `StateError`.

**Cause.** numpy pickles a strided view otherwise than the equal array that a load makes of it, and the check compares pickles.

**Fix.** An array is pickled as its type, its shape and its bytes in order.

**Cost.** A strided array is copied at each save.

**Test.** The case `NamesASlicedArrayAndAnOldGenerator` of `test_a_loop_as_written_ends_with_the_same_bits` in `tests/torch_backend/job/test_unnamed_state.py`.
