# `apply` could overtake a callback

Found by a tester, a model that had written none of the code.

**How it showed.** By reading. A subgroup's callback was still changing the update as `apply` read it.

**Cause.** A call has ended before its callbacks run, and a step waited only for calls.

**Fix.** It waits for their callbacks too.

**Test.** `test_apply_waits_for_the_callbacks_of_its_steps_calls` in `tests/client/simulation/test_custody.py`.
