# A named loader shuffles otherwise after a resume

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A `StatefulDataLoader` with its own `generator=` gave later epochs in another order after one kill.

**Cause.** The loaded loader drew a seed from its generator for its new iterator, and only the global generators were put back.

**Fix.** The generators of a named object and of its samplers are saved, and all named generators are loaded last.

**Cost.** 5 KiB in an image for each such generator.

**Test.** The case `NamesALoaderButNotItsGenerator` of `test_a_loop_as_written_ends_with_the_same_bits` in `tests/torch_backend/job/test_unnamed_state.py`.
