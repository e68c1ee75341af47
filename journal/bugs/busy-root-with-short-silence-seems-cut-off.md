# A busy root with a short limit on silence took itself for cut off

**Found by.** The full test run.

**How it showed.** With `silence_s=2` and agents that were short of processor time, a first call among 32 simulated hosts failed on 5 of 12 seeds.

**Cause.** A fix for [many groups](../many-groups.md), 5286b9c4, sent no copies or probes while the host was behind with its chores. Without that commit all 12 seeds pass. How it leads to the failure was not traced.

**Fix.** The commit is undone, with its two tests. Hundreds of groups can again fill a slow link with their own messages.

**Failed try.** 2db44994 kept the copies of orders in groups with a short limit. The same five seeds failed.

**Test.** `test_a_short_limit_on_silence_spares_hosts_that_are_only_busy`, unchanged.
