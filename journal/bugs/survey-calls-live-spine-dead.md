# `survey` took one cut uplink for a dead spine

Found by a tester, a model that had written none of the code. On two leaves, the cut cable also stayed in the file.

**Cause.** With one uplink cut, no flow crosses the spine's other uplink either. Only flows that were answered were traced.

**Fix.** Agents trace dead flows too. A cable that their probes cross is known to work, so the fault falls on the next one.

**Cost.** Each dead flow's trace waits for its last probe's tries. Where switches answer no probes, both uplinks are left out, as neither carries anything.

**Test.** `test_one_cut_uplink_of_two_leaves_is_no_dead_spine`.
