# A restarted spare that no controller has answered gives up at the arrival timeout

A tester, which is a model, noted it as a lead. Another model showed it on real processes.

**How it shows.** The spare is cut off from the controllers before its first request. It raises after 32 s with `arrival_timeout_s=30`, whatever `rejoin_timeout_s` is. The members go on, with no spare. One that has had an answer waits on.

**Cause.** `client/session/rejoining.py` counts only from the first word that the launch exists. Until then a process cannot tell a restart from a first start.

**Open.** No fix was tried. If every new process waited, a launch with no controller would raise only after `rejoin_timeout_s`, and its spares long after its members.

**Test.** `test_a_restarted_spare_outlasts_45_s_without_a_controller`, of which one case is expected to fail.
