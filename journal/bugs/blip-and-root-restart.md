# A short cut during the root's restart fails the group as a death

**Open.** Found by a tester, a model that had written none of the code. A host was cut off for 12 s, and the root's agent restarted in order
meanwhile. 0.3.0 has it too. No fix has been tried.

**Cause.** A stopping root waits 8 s for members that it has not told. One that misses that meets the new incarnation, and its client does
not ask the controllers whether the others are resuming.

**Test.** `test_a_host_that_is_cut_off_while_the_root_restarts_does_not_call_it_dead` in `tests/client/test_restarts.py`, which is expected
to fail.
