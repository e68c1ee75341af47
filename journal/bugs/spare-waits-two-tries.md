# A spare that loses its members and the controller waits for two tries

Found by a tester, which is a model, on real processes. With `arrival_timeout_s=60` and `rejoin_timeout_s=40` the spare raised after 124 s, where the manual allows 70. Its error said that it had waited 62 s.

**Cause.** If a try's last word was of life, `Rejoining.end_try` dates that word at the try's end, in case the process was paused. With no controller there is no later word, so the wait begins again.

**Not fixed.** No fix has been tried. One must still spare [a process that was paused](spare-paused-between-tries.md).

**Test.** `test_a_spare_that_loses_its_members_and_the_controller_raises_in_time` is expected to fail.
