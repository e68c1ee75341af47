# A send just after a subgroup's failed receive started, and hid that failure

A tester, which was a model that had written none of the code, found it. The parent's reform said `counted`, with NaN in `out`.

**Cause.** The receive's error ended the other messages only on the group's thread, a moment later. And any start was taken to show that the program had dealt with an error.

**Fix.** The next start is refused at once. And a start ends only the errors of earlier generations.

**Test.** `test_a_send_just_after_a_failed_receive_is_refused_and_hides_nothing` in `tests/client/simulation/test_counted.py`.
