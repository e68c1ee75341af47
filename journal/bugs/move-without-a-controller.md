# A healthy job stopped for a move after its controller had died

Found by a tester, a model that had written none of the code.

**How it showed.** The controller died during the 8 s step after a move's order. The ranks ended their generation, and could not form the next.

**Cause.** Rank 0 told the others what it had heard at any time in that step.

**Fix.** It asks again just before the commit that tells them. If no answer comes, the job goes on, and rank 0 keeps asking. A controller that dies during the reform itself still stops the job until one is back, as in any reform: going back to a generation that some ranks have ended would need one too.

**Cost.** One request before each move. One step waits up to 0.5 s if the controller has gone.

**Test.** `test_a_job_goes_on_if_the_controller_is_lost_before_it_can_move` in `tests/client/simulation/test_who_goes_on.py`.
