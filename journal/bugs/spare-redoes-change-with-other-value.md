# A spare made a lost rank's change with another value

Found by a tester, a model that had written none of the code.

**How it showed.** The rate came from a loss that `compute` kept in a variable. If it was replicated the job ended, and if sharded it was wrong.

**Cause.** The spare has made no step, and its change was trusted.

**Fix.** A spare's shard counts only on evidence, which `client/heirs.py` lists: the lost rank's own digest, a replica, or that no process wrote to those arrays. The controllers now keep what a rank told them though it dies before the reform. With no evidence the job waits for a holder that may live, and then raises `StateError`. So that a crash of its agent does not get a busy holder taken for dead, a process now watches its agent between runs.

The first fix compared the spare's change with the survivors'. It passed wrong changes that differ by rank, and refused right ones.

**Cost.** A job that changes shards with no replicas between runs ends if a rank dies there. Six tests demand that it go on, five of which passed before. They are kept as they were, and are expected to fail. No rule can pass them and be right: if a rank dies before its change, a program whose spare would go wrong looks to every living process like one whose spare would not.

**Open.** For the same reason, a change that only the lost rank would make looks like no change. Refusing that would end every sharded job that loses a host between runs. After another `State`'s run the spare has no rank between the runs, so there any change to one shard is of that kind. `test_a_change_that_only_the_lost_rank_knew_of_is_not_dropped` shows both.

That refusal was then tried: no shard counted without a replica or the lost rank's digest. Both cases of the test passed. But a job that only sets a replicated rate between two runs ended at one kill there, in `test_a_rate_that_is_set_between_two_runs_outlasts_a_fault_there`, so it was undone.
No rule can pass both kinds. Take the test's program, and the same with its change left out. The spare skips that branch, so every process that lives makes the same calls with the same bytes in both. They must get the same outcome, and the second is an ordinary program.

**Test.** `tests/client/simulation/test_heirs.py`, and `test_a_spare_does_not_make_a_change_again_with_another_value` in `tests/client/simulation/test_missed_runs.py`.

**Closed.** Since 0.7 [a launch makes one `run`](../one-run.md), and a second raises with the upgrade steps. `test_a_second_run_raises_with_the_upgrade_steps` replaces those tests.
