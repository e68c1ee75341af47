# A job on one host does not move to its spare

Found by a tester, a model that had written none of the code.

**How it showed.** After a drain it reformed four times in 30 s, and stayed.

**Cause.** A place moves only while another member holds the state, and there is none.

**Fix.** The job no longer reforms in vain. It still does not move, which is open: that needs the spare in the group beside the old host. See [custody](../custody.md).

**Test.** `test_a_drain_moves_a_job_of_one_host_to_its_spare` in `tests/client/simulation/test_custody.py`.
