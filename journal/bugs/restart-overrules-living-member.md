# Idle and restarted processes went on without a living member

Found by a tester, a model that had written none of the code. 0.5.0 has it, and [an earlier fix](restarted-job-ignores-its-spare.md) widened it.

**How it showed.** After two drains, one member was killed and came back while the other was paused, or busy between two runs. The job went back from step 61 to 25, or ended.

**Cause.** If no member had come, requests for all ranks were taken to show that none was left. But once ranks have moved, an idle host can ask for a rank whose holder lives. So one drain was enough, with no restarted spare.

**Fix.** They first wait for each member that is not known to have ended, unless one of them was launched in its stead.

**Cost.** If that member never returns, the job stands still for `rejoin_timeout_s`.

**Test.** `test_idle_hosts_and_a_restarted_member_do_not_overrule_a_paused_one` and `test_but_they_go_on_without_one_that_stays_silent`, in `tests/client/simulation/test_idle_spares.py`.
