# A job that waited for a host kept it out for a minute after its cable was mended

Found by a tester, a model that had written none of the code.

**How it showed.** The job's time ran out 35 s after the repair.

**Cause.** The rest between two tries to admit a host doubled up to 60 s, even for a job that made no steps.

**Fix.** For such a job it stays at 5 s.

**Cost.** A waiting job reforms about every 10 s while the host is cut off.

**Test.** `test_a_job_that_waits_for_a_host_takes_it_back_soon_after_its_cable_is_mended` in `tests/client/simulation/test_who_goes_on.py`.
