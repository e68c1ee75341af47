# A queue that had drained took 7 s from a pause

Found by a tester, a model that had written none of the code. A port was slow for 9 s and healed, its host was paused for 14 s, and the step failed at 22 s.
A first fix of [late verdicts](slow-root-port-tells-late.md) had caused it, and no release has it.

**Cause.** The root decided sooner by the queue that it had last measured, and a paused host sends nothing to correct that.

**Fix.** A queue counts only while its host is heard, and for 2 s at most.

**Test.** `test_a_queue_that_has_drained_takes_no_time_from_a_pause` in `tests/simulation/test_healing.py`.
