# A `Job` refused lazy modules

A tester, which was a model that had written none of the code, found it. It raised before step 0.

**Cause.** A parameter with no shape could not be saved.

**Fix.** An image says that it is still lazy, and loading makes it so again, or gives it its shape.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[IsLazy]` in `tests/torch_backend/test_saving.py`.
