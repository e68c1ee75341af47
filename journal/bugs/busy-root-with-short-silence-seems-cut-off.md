# A busy root with a short limit on silence took itself for cut off

**Found by.** The full test run.

**How it showed.** With `silence_s=2` and agents that were short of processor time, a first call among 32 simulated hosts failed on 5 of 12 seeds.

**Cause.** A fix for [many groups](../many-groups.md), 5286b9c4, sends orders by one way only while the host is behind with its chores. A busy root of one group can be behind too. Taking that part out alone made all 12 seeds pass. Why the copies matter there was not traced.

**Fix.** A group with a shorter limit than the default still sends its copies. Hundreds of such groups can therefore still fill a slow link with them.

**Test.** `test_a_short_limit_on_silence_spares_hosts_that_are_only_busy`, unchanged.
