# A view of some fields had the other fields overwritten

Found by a tester, a model that had written none of the code. It took an array of 4 MiB, or one from `group.empty`.

**Cause.** Such a view is contiguous, so its bytes were copied whole, or written in place by the agent.

**Fix.** An array whose elements have gaps is written only by numpy.

**Test.** `test_a_view_of_some_fields_leaves_the_others_alone` in `tests/client/test_dtypes.py`.

**Cost.** Records with padding are copied once more, and not during the step.
