# After a shrink, a compiled sum raised the old group's error

**Found by** a tester, which is a model. Inductor summed two gradients in place, and a rank was killed. In the shrunken group the same call returned on one rank. On another it wrote the sum, and raised the old error.

**Cause.** PyTorch lists a functional call under each of its tensors, and a wait takes it off one. The first wait raised, so the failed call stayed under the second tensor, until that tensor's next wait.

**Fix.** Once the program knows of a failure, a new call that writes to such a tensor takes the failed call off it. Until then it stays, so that a result which holds a mark still raises.

**Cost.** One test of an empty table for each call.

**Test.** `test_a_new_calls_wait_does_not_raise_an_old_calls_error` in `tests/torch_backend/test_marks.py`.
