# The slow host hears of a lost root 19 s after the others

Found by a simulated test, once one more byte in a datagram had changed its course. A port had slowed a step to 35 s, and the root froze at 24 s. Two members failed at 27.6 s, and the slow one at 46.6 s.

**Cause.** As a slowed call's 30 s end, a silence of 4 to 7 s fails it. The root's last words had waited in the slow host's queue, so there the silence was too short until that time had passed.

**Fix.** A member that gives up in that way tells a few others, which pass it on (`OutOfTime`). One that has not heard the root for 2 s ends too.
They say so five times, since in another course the slow host's queue dropped both copies, and it failed at 45 s.

**What no rule can mend.** A host that is lost 29.5 s after a harmless slowing looks healthy until after 30 s. To report that in time, every slowed step would have to fail at 30 s,
even one planned for a minute and slowed by a tenth. Failing only those near their limit would pass the one test, leave its kind, and break the promise that a step inside its limit finishes. The error comes within 30 s of the loss.

**Tests.** `tests/simulation/test_packed_deadlines.py`, and the second case of `test_so_does_one_that_loses_it_just_before_they_end`, on 24 courses.

**Closed** by [one deadline](../one-deadline.md): no error comes after a call's timeout.
