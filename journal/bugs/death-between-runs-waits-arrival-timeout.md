# A death between two runs cost the arrival timeout

Found by a tester, a model that had written none of the code, in the first form of [several runs](../custody.md).

**How it showed.** The rest still waited 75 s later.

**Cause.** Agents did not report the exit of a resting rank.

**Fix.** They do, and the leader remembers it for its term.

**Test.** `test_a_rate_that_is_set_between_two_runs_outlasts_a_fault_there` in `tests/client/simulation/test_between_runs.py`.
