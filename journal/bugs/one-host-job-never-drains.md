# A job on one host does not move to its spare

Found by a tester, a model that had written none of the code.

**How it showed.** After a drain it reformed four times in 30 s, and stayed.

**Cause.** A place moved only while another member held the state, and there was none.

**Fix.** None; this is open. In one try the spare joined beside the old host for a generation, and then took its place. That handed over only the running `State`, and so [lost a model](drain-in-last-evaluation-loses-model.md) and a change to one. It was undone, with its test of faults in the handover.

**Test.** `test_a_drain_moves_a_job_of_one_host_to_its_spare` in `tests/client/simulation/test_custody.py`.
