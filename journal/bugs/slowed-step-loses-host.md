# A slowed step that lost a host failed late

Found by a tester, a model that had written none of the code. A step of 2 s slowed to 36 s, a host froze at 24 s, and the error came at 38 s.

**Cause.** A short silence counted only at the step's limit, which was 40 s.

**Fix.** From 27.5 to 32 s into a step that is set to end within 8 s of its limit, a silence of 4 s fails it, or up to 7 s on a slow way.

**No rule keeps both promises.** Take a slowed step that will end inside its limit, and a host that falls silent over 15 s into it. At 30 s, one that
will wake and one that is gone have sent the same. So either a harmless pause fails the step, or the loss is reported over 30 s after the slowing.
Failing all such steps [broke healthy ones](short-pause-fails-long-step.md). Now only one that a pause would take to its limit fails, and any other loss has its own 30 s.
A host that is lost in the 30th second cannot be noticed in time at all: `test_so_does_one_that_loses_it_just_before_they_end` is expected to fail.

**Test.** `test_a_slowed_step_that_loses_a_host_fails_within_thirty_seconds_of_slowing` in `tests/simulation/test_one_deadline.py`.

**Closed** by [one deadline](../one-deadline.md): no error comes after a call's timeout.
