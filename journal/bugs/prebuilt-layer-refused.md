# A layer from before the loop is refused once the loop adds and trains it

**Found by** a tester, which is a model, on real processes. With no fault, the loop raised an `InputError` that called the layer unnamed.

**Cause.** It stays an unnamed module, whose parameters a load would not put back in place.

**Open.** Release 0.5.0 ran this loop if nothing failed. Naming the layer in the state avoids the refusal.

**A try that was undone** (42bedf8c) kept the first values of every unnamed module's tensors, and counted such a module as given once the model or an optimizer held one of them.
Another tester showed silently wrong weights after one lost host: a teacher that the failed try had attached got its buffers from before the loop. And a mapped encoder of 200 MB,
which never joined the model, cost each process 200 MB of its own. The clear refusal is the lesser harm.

**Test.** `test_the_loop_may_add_and_train_a_layer_that_was_built_before_it` in `tests/torch_backend/test_ordinary_loops.py`, which is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `GrowsAsOfItsStep` in `tests/torch_backend/job/trainers.py` gives the same bits.
