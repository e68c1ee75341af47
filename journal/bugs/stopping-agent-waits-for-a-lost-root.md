# A stopping agent waited 16 s for a root that it had already given up

**How it showed.** In two recorded runs with `silence_s=2`, by a model, the root's rack died just before another agent got SIGTERM. Going on took 16.5 and 17.5 s.

**Cause.** A stopping agent waits out its root's pause, so that the group can resume. It did so even after it had failed the group for that silence, and the reform waited for its restart.

**Fix.** That verdict ends the wait. With a longer silence the agent dismisses its clients first, after 4 s, and then still waits.
Two real runs then went on in 4.5 and 8.4 s. **But a third, also with `silence_s=2`, still waited 16 s**, and I do not know why.

**Test.** `test_a_stopping_agent_waits_for_a_silent_root_only_until_the_group_has_failed`.
