# A connection from before `Job()` shifts the data after a resume

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A worker was killed while it fetched from a `multiprocessing` manager. Every later step trained on the batch before its own, with no warning.

**Cause.** The next worker read the dead one's answer from the shared socket. The check saw the first repeat differ, and accepted the second, which agreed.

**Fix.** A later worker connects to a manager anew. Any other connection that may have been used is broken for it, and an error that follows names the cause. To reconnect for the program would lose a session's state in silence. A repeat that differs is never accepted because a later one agrees.

**Cost.** A program that uses a bare socket from before `Job()` now stops at its first failure.

**Test.** `test_a_connection_that_may_hold_an_old_answer_is_refused` and the case `asks_a_manager` in `tests/torch_backend/job/test_forked.py`, and `test_a_repeat_that_differs_stops_the_job_though_the_next_agrees` in `tests/torch_backend/job/test_effects.py`.
