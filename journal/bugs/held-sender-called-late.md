# A rank that faults hold up in another group is called late

A model saw it once [in a recorded run](../checking-run.md), after a cut of 18 s beside an agent's restart. A pause of 14 s and a restart of 7 s repeat it in simulation.

**Cause.** The rank waits in a call that the faults only delay. A peer that waits for its next message sees just that it has not sent, so that time counts towards the arrival timeout.

**Fix.** Open. None was tried.

**Test.** `test_a_rank_that_faults_hold_up_in_another_group_is_not_called_late`, of which one case is expected to fail.
