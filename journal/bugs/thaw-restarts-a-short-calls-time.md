# A frozen rank's thaw put off the error of a later loss

**Open. Grade 2, and in 0.5.0 too.** Found by a tester (a model) in a record of 1,124 faults, and repeated 5 of 5 times.

**How it shows.** A rank's process is stopped before a short call, another host loses power 11.5 to 17 s later, and the rank goes on before it counts as lost.
The error is right and comes 20 s after the loss, but 30.8 to 36.8 s after the first fault. If the rank's whole host pauses instead, it comes in time.

**Cause, from reading.** `Roll.loss` forgets the freeze at the thaw, and the short call's timer starts again because that rank had yet to call.

**No fix was tried.** It was found too late in the round to test a change of timers.

**Test.** One case of `test_the_thaw_of_a_rank_does_not_put_off_the_error_of_a_later_loss` is expected to fail.

**Expected** under [one deadline](../one-deadline.md), and not mended: the error comes inside the call's deadline, and its test now asserts that.
