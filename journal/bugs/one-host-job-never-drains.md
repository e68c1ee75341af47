# A job on one host does not move to its spare

Found by a tester, a model that had written none of the code.

**How it showed.** After a drain it reformed four times in 30 s, and stayed.

**Cause.** A place moved only while another member held the state, and there was none.

**Fix.** The spare joins beside the old host for one generation, which makes no step, and takes the place in the next. A PyTorch `Job` of one host still stays, since its processes cannot change their ranks.

**Test.** `test_a_drain_moves_a_job_of_one_host_to_its_spare` in `tests/client/simulation/test_custody.py`.
