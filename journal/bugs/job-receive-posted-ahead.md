# A receive that is posted a step ahead hangs a `Job`

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** With no fault the job stood at its fifth step. So it did after any resume.

**Cause.** A save waited for all open calls, while the sender waited for the verdict on that save.

**Fix.** A save waits only for its own thread's collectives, and for a call that writes to the state.

**Cost.** None.

**Test.** `test_a_receive_may_be_posted_a_step_ahead` in `tests/torch_backend/job/test_effects.py`.
