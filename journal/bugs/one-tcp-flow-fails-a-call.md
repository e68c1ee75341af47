# One TCP transfer fails a call on static routes

Found by a tester, a model that had written none of the code. **It is still open.**

**How it showed.** A Cubic transfer between two other hosts crossed the job's trunk. A call of 5.3 s took 9 to 12 s, and the next failed as too slow. Behind ECMP switches it took 14 s.

**Cause.** From reading. The coordinator rates the link at what the job got. A window on a link that is rated slow holds 0.25 s of that rate (`protocol/send/windows.py`).
The neighbour keeps the queue full, at 0.33 s here, so that window carries less than the rating, and the next rating is lower still.

**What was tried.** A floor under the pace, at three quarters of the call's timeout, changed nothing, since the window is the limit. A floor under the window was not tried.
It would lengthen the queue of a link that is really slow, and delays alone do not tell the two apart.

**Test.** `test_a_job_on_static_routes_keeps_a_usable_share_beside_one_tcp_transfer` in `tests/simulated/test_other_traffic.py` is expected to fail.
