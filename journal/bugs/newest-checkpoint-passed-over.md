# The newest checkpoint was passed over

Found by a tester, a model that had written none of the code.

**How it showed.** A slow rank had loaded step 1000, and the job went on from 500.

**Cause.** A checkpoint counted as the state once it was loaded, before all had looked.

**Fix.** It gets its number only once all have. The reform waits for a slow rank, and at the start the job waits for a lost rank's replacement. So a host that is lost for good while the job loads now ends it, unless it has a spare.

**Test.** `test_the_job_does_not_start_without_the_latest_checkpoint` in `tests/client/simulation/test_custody.py`.
