# A drain could take a sparse job's only cable

Found by a tester, a model that had written none of the code. The job was a pipeline with `no_relay`, whose hosts could not all reach each other.

**Cause.** It counted as disconnected before the drain, so it could not get worse.

**Fix.** For such a job the leader notes which pairs are joined. A drain or a topology that parts any of them is refused.

**Cost.** As for any other job, that includes pairs that its matrix does not use.

**Test.** `test_a_sparse_job_keeps_the_pairs_that_it_has` in `tests/control/test_new_topologies.py`.
