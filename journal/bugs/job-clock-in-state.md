# A record that goes by the clock ends a job at a resume

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** A program evaluated every 8 s into a named dict. A kill just after an evaluation ended all ranks with `StateError`.

**Cause.** Both resumed workers were too young to evaluate, so they agreed with each other, which was taken for proof of unnamed state.

**Tried.** A difference in a named dict or list only warned if the loop read a clock. A checker, a model, showed that an unnamed count could then spoil a named list, where 0.7.0 stopped the job.
Excusing only a loop that tests a clock (ddb71c61) narrowed that, and did not close it: the results alone cannot tell unnamed state from a record that goes by the clock.

**Fix.** None. A wrong list is worse than a false stop, so the change was undone. Listing the name in `unchecked` avoids the stop.

**Test.** `test_so_does_a_record_that_goes_by_the_clock` is expected to fail. `test_a_loop_that_tests_a_clock_hides_no_unnamed_state` guards against the change's return.
