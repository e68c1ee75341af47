# An early stop with a call in flight failed the next run

Found by a tester, a model that had written none of the code.

**How it showed.** The data ran out on all ranks at one step, but one was slower. The others raised `StateError` in the next run.

**Cause.** They aborted the open call, so the slower rank failed before it met its own exception.

**Fix.** A rank lets its open collectives end before it leaves the run.

**Test.** `test_a_run_may_end_with_a_call_in_flight_that_a_slower_rank_has_yet_to_make` in `tests/client/simulation/test_between_runs.py`.
