# A spare with more threads gives other bits

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** After one kill the job ended with other bits and a warning. With a norm that the program summed itself, all ranks ended with "the replicas differ".

**Cause.** The worker kept the spare's number of threads, and the check was skipped for any other kind of machine.

**Fix.** A worker takes its rank's number of threads, at `Job()` and again at the load. A resume on another processor is checked like any other, and stops if the training has other bits. A worker cannot take over the processor's kernels, since PyTorch and its BLAS choose them before the fork.

**Cost.** A job with unlike spares may now stop at a failure, unless `unchecked` lists its model and optimizer.

**Test.** `test_a_spare_sets_up_with_its_ranks_seed_and_threads` and `test_a_spare_that_gives_other_bits_stops_the_job` in `tests/torch_backend/job/test_effects.py`.
