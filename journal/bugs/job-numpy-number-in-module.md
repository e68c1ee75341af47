# A resume resets a module's numpy number

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A named module's counter had become an `np.int64`. One kill reset it, and the weights differed.

**Cause.** Only Python's own numbers counted as a module's plain attributes.

**Fix.** Any `numbers.Number` or numpy scalar counts.

**Cost.** None.

**Test.** The case `CountsInANumpyNumber` of `test_a_loop_as_written_ends_with_the_same_bits` in `tests/torch_backend/job/test_unnamed_state.py`.
