# A watchdog's `TimeoutError` was swallowed inside a call, or became a false error

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**Cause.** It is an `OSError`, so the client took it for the system's, and blamed shared memory or the agent.

**Fix.** Starting a call and sending it let a `TimeoutError` through. The system raises none there.

**What is left.** One that lands while an array is allocated, a subgroup is made or a reform is under way can still be taken for the system's.
`test_a_watchdogs_timeout_is_not_lost_as_an_array_is_allocated` is expected to fail.

**Test.** `test_a_watchdogs_timeout_is_not_taken_for_the_systems_error` in `tests/client/test_interrupted_waits.py`.
