# A job on one host does not move to its spare

Found by a tester, a model that had written none of the code.

**How it showed.** After a drain it reformed four times in 30 s, and stayed.

**Cause.** A place moved only while another member held the state, and there was none.

**Fix.** The spare joins beside the old host for a generation, and then takes its place. That hands over only the running `State`, so a first try [lost a model](drain-in-last-evaluation-loses-model.md) and a change to one, and was undone. The job now stays where it is while its program holds any other `State`.

**Test.** `test_a_drain_moves_a_job_of_one_host_to_its_spare` and `test_it_moves_there_and_back_through_a_fault_in_the_handover` in `tests/client/simulation/test_custody.py`, and `test_the_drain_of_a_job_of_one_host_loses_no_state_and_no_change` in `tests/client/simulation/test_missed_runs.py`.

**Taken back.** The move could lose steps, so [such a job stays again](../one-run.md#a-job-of-one-host-stays-through-a-drain), now with no reform in vain.
