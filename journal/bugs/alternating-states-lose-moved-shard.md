# Two states that took turns lost a moved shard

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** All ranks raised, two epochs after a spare took over.

**Cause.** Only the last run's state kept its rank and images, since the floor was the launch's.

**Fix.** Every state keeps them, and each run has its own floor.

**Test.** `test_two_states_take_turns` in `tests/client/simulation/test_between_runs.py`.
