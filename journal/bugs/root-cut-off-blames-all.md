# A root that was cut off blamed all the other hosts

Found by a tester, a model that had written none of the code. After a cut of 21.5 s, seven healthy hosts were called dead, and one was left out.

**Cause.** The root's verdict named whoever it had not heard, however many they were.

**Fix.** A root that hears fewer than half says that it was cut off, and calls no other host dead. The reform counts such a verdict against
the root's side, and [tests who is reachable](cut-off-host-admitted.md).

**Test.** `test_a_root_that_is_cut_off_calls_no_other_host_dead` in `tests/simulation/test_one_deadline.py`.
