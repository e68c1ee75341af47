# A resume cuts connections that hold no answer

Found by a tester, a model that had written none of the code. The first form of [the rules of a `Job`](../job-rules.md) brought it, and no release has it.

**How it showed.** PyTorch's connection to the manager of its shared memory was cut, and so was one to a tracker that is only written to. The `InputError` for the second reached an `except` that saved the untrained model.

**Cause.** Every connection that may have been used was cut. And any `InputError` was taken for one that `steps` raises, which the program must get.

**Fix.** The manager's connection is kept, and so is a TCP connection that had been written to by the time of the image and has never answered. A worker with no state raises only the errors of `steps` itself.

**Cost.** A look at each such connection in each save.

**Test.** `test_that_refusal_reaches_no_except_before_the_state_is_loaded`, and the cases `shares_memory_through_files` and `logs_over_a_connection`, in `tests/torch_backend/job/test_forked.py`.
