# A stopping agent waited 16 s for a root that it had already given up

**How it showed.** In two recorded runs with `silence_s=2`, by a model, the root's rack died just before another agent got SIGTERM. Going on took 16.5 and 17.5 s.

**Cause.** A stopping agent waits out its root's pause, so that the group can resume. It did so even after it had failed the group for that silence, and the reform waited for its restart.

**Fix.** That verdict ends the wait. With a longer silence the agent dismisses its clients first, after 4 s, and then still waits.
Two real runs then went on in 4.5 and 8.4 s. But a third, also with `silence_s=2`, still waited 16 s.

**Second cause.** Only a group's first verdict is kept. If it had ended on that host for any other reason, such as that dismissal, an abort or another host's death, nothing timed the root's silence any more.

**Second fix.** The wait also ends once the root has been silent for a heartbeat longer than the group allows. With `silence_s=4`, a real agent stopped after 7.4 s on a full machine, where 0.5.0 took 16.1 s, in one run each.

**Test.** `test_a_stopping_agent_waits_for_a_silent_root_only_until_the_group_has_failed`, and the one after it.
