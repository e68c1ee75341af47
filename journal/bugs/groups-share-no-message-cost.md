# Groups did not share a host's message cost

Found by a tester, a model that had written none of the code. `plan` and `verify` gave 0.2 ms where 2.3 ms is the least possible.

**Cause.** Each group was timed and checked alone, and only links and buffers were added up.

**Fix.** One pass after either planner has the groups take turns. A send that waits delays all later events of its call, which keeps every other rule. The verifier sorts all starts by host, and `explain` names the limit.

**Test.** `tests/plan/test_mix_messages.py`.

**Other ways.** Multiplying each group's cost by the number of groups needs slots that every planner keeps to. Delaying all calls together would make hosts wait for each other's queues.

**Cost.** An older file with such starts still opens, but `verify` now refuses it.
