# A drain before a run with a new State ended the job

Found by a tester, a model that had written none of the code.

**How it showed.** All ranks raised `StateError`, with no fault.

**Cause.** Nobody had yet reported holding the new arrays, so the reform let their host go.

**Fix.** A drain moves no ranks until some member holds a state.

**Test.** `test_a_drain_waits_until_a_new_state_is_held` in `tests/client/simulation/test_between_runs.py`.
