# A refused call marked the result of the call that owned the buffer

**Found by** a tester, which is a model, on real processes. A second group's call on a busy buffer was refused. The first call then succeeded, and its output was all -1: in 105 of 360 tries, and in 68 of 116 through PyTorch.

**Cause.** The refused call aborted its group, which waits for the agent, and only then looked for calls to spare. The owner had ended meanwhile.

**Fix.** A call that never began spares whatever was in use *when it was made*.

That left 1 wrong result in 120, and 19 in 114 through PyTorch. There the first call had just ended on one rank, so that rank's second call began, and failed because the *other* rank refused. So a call that begins on another group's result, for which the program has yet to wait, copies it first and puts it back if it fails.

**Cost.** That copy, which only a program that forgets a `wait()` pays for.

**Tests.** `test_a_refused_call_leaves_the_result_of_one_that_ends_meanwhile` and `test_a_failure_keeps_another_groups_result_until_its_wait` in the two `test_marks.py`, and `tests/client/test_reusing.py`.
