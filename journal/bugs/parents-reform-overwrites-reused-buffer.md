# A parent's reform wrote a subgroup's old result over weights that had been trained since

A tester, which was a model that had written none of the code, found it. 0.3.0 was right, since its parents settled nothing.

**Cause.** A buffer that had changed was spared only if `counted` was not about its call. But an error that the program tolerates stays in question until the parent's next reform.

**Fix.** A parent's reform never writes to a buffer that has changed. If `counted` is about that call it is unknown, since true would say that the result is there.
The subgroup's own reform delivers it, as in 0.3.0.

**What was left.** A buffer that had been filled again with the same bytes [still got the result](reform-overwrites-refilled-buffer.md).

**Test.** `test_a_parents_reform_writes_no_result_over_a_buffer_that_has_changed` in `tests/client/simulation/test_counted.py`.
