# A relay crawled on a lossy cable

Found by a tester, a model that had written none of the code.

**How it showed.** With 20% lost on a relay's cable, a step of 4.5 s failed at 28.5 s. With a switch in the relay's place it took 8 s.

**Cause.** A step's flow cuts its window less, the further that is below what its timetable needs. A relay has no timetable, so its window closed to one datagram.

**Fix.** A flow with no timetable needs what it has waiting, up to 256 KiB. The step now takes 14 to 16 s, on busy cores.

**Cost.** A relay with a backlog puts up with longer queues.

**Test.** `test_steps_cross_a_relay_whose_cable_loses_a_fifth` in `tests/simulated/test_silent_hosts.py`.
