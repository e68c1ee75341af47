# A layer from before the loop is refused once the loop adds and trains it

**Found by** a tester, which is a model, on real processes. With no fault, the loop raised an `InputError` that called the layer unnamed.

**Cause.** It stays an unnamed module, whose parameters a load would not put back in place.

**Open.** No fix was tried.

**Test.** `test_the_loop_may_add_and_train_a_layer_that_was_built_before_it` in `tests/torch_backend/test_ordinary_loops.py`, which is expected to fail.
