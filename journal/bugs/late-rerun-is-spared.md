# A long restart beside a crawling port gives no error

Found by a tester, a model, once under load. A model that was fixing it repeated it on eight real agents, in 3 of 15 runs with a restart of 17 to 19 s: a port at 2%, and neither a result nor an error in 90 s.
No run that logged its timers showed it, so the causes come from the simulation.

**Causes.** The rerun got a new schedule that allowed for the slow port, so the agents told the clients that the call was long, which stopped its timer. The rerun also began too late to prove slow by 26.5 s, and so was spared.
For long calls, the slow host's lost heartbeats passed for a pause, which took away the time that showed it to be behind.

**Fix.** Every host carries the call's first planned time through a restart, so a short call stays short. A pause ends no trouble. A rerun that is 24 s old beside a slow link must show that every host moves, or it fails.
Members report four times a second as a rerun starts, since one lost status had let a healed port fail a step.
Of simulated stories of a crawling port and a long restart, 7 of 120 were late with only the first of these changes.

**Cost.** Beside any slow link, a restart that leaves a call of up to 8 s no time to show progress by 28 s fails it.

**Left.** A host whose own queue holds 8 s heard of the failure at 31 and 33 s, in 2 of 300 stories. In a third the rerun is still spared, and fails at 44 s.

**Tests.** The first two of `tests/simulation/test_second_faults.py`.

`test_a_host_behind_a_queue_of_8_s_hears_in_time_after_a_long_restart` shows the error after 33 s, and is expected to fail.

**Closed** by [one deadline](../one-deadline.md): no error comes after a call's timeout.
