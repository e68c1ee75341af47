# A loss of power during a restart took 22 s to report, whatever `silence_s` was

A model found it in two recorded fault runs. A rack lost power while a group resumed, and its agents were back in 3 s without their ranks.

**Cause.** While a group resumes, the controllers keep its limit on silence. They kept it only for hosts whose agent of that generation was still connected. So a host with a later agent seemed to be restarting for all of the 22 s.

**Fix.** The limit holds for a host's latest agent too, once its ranks have had 5 s to find it.

**Cost.** If the two agents do not share a `--cache`, a rank that is busy during the restart is now taken for lost at the short limit, and not after 22 s. The manual already asks for that folder.

**Test.** `test_a_host_that_loses_power_and_is_back_without_ranks_is_reported`.
