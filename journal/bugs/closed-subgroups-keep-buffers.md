# A closed subgroup's failed call keeps its arrays, if it never raised

**Open.** A tester, which was a model, suspected it, and a model measured it. [Its scratch memory is now freed](closed-groups-keep-scratch.md), and that entry says why the arrays are not.

Up to 1,024 such calls are kept. They go at a parent's reform after an error.

**Test.** `test_a_closed_subgroups_failed_call_keeps_no_array_that_the_program_has_dropped` in `tests/client/simulation/test_open_bugs.py`, which is expected to fail.
