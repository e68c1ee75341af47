# A layer that the loop made is parted from its other name

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** A load replaces it with a copy.

**Open.** Filling the object again in place [was tried and undone](load-fills-programs-object-with-copies.md).

**Test.** `test_a_layer_that_the_loop_made_for_a_hook_keeps_its_other_name` in `tests/torch_backend/test_reached_edges.py`.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `layer_made_for_a_hook` in `tests/torch_backend/job/habits.py` gives the same bits.
