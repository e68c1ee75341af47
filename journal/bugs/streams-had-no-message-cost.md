# The service's schedules stated a message cost of 0

Found by a tester, a model that had written none of the code. For an all-to-all that messages held to 127 ms, `explain` promised 2.35 ms from new cables. `verify` skipped the cost too.

**Cause.** Agents start a stage's sends together, which breaks the rule that sends start a cost apart. So three planners dropped the cost from the file.

**Fix.** The file keeps it as `stream_cost_s`. `verify` checks that each host's sends fit before the end, `explain` counts it, and a replan or a publish keeps it.

**Cost.** Such schedules get other versions, and 0.5.0 cannot read their files. Files of earlier releases still state no cost.

**Test.** `tests/plan/test_streams.py`.
