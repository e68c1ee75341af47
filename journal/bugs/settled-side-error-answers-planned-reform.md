# A side subgroup's old error made a planned reform say `counted=False`

A tester, which was a model that had written none of the code, found it. Two ranks dropped a step. 0.3.0 was right, since it ignored subgroups.

**Cause.** An old error was still the answer if it was the only one.

**Fix.** One that its own reform has answered is forgotten at the thread's next call, in any group. For one that was only tolerated, a later call in the parent makes `counted`
unknown, unless it counts. That program makes the same calls as one that tells the others of its error in the parent, reforms, and means that error.

**Cost.** Both now get `OutcomeUnknown` if they test `counted`. The first should test it only after an error, as the manual's loop does. The second should go by its error.

**Test.** `test_a_side_error_does_not_make_a_planned_reform_say_false` and the next in `tests/client/simulation/test_counted.py`.
