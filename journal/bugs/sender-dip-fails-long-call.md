# A dip of about 20 s on one sender fails a long call early (open)

A tester, which was a model, found it on real agents, in 7 runs of 10, and in 0.5.0 too. One host sent at 1 to 2% for 20 to 22 s, in a call that was planned for 12 or 19 s.
The error came 17 to 21 s after the slowing, and could say that no data had got through for 24 s. A dip of 15 s, or to 3%, passed.

**Cause.** By reading: a long call's date trails its last good progress by 16 s, since healthy hosts can hide a slow one. Its verdict must come 26.5 s after that date.

**Not tried.** A later date would make the errors of hidden slowings late. The host that has most left might date the fault more closely.

**Test.** `test_a_dip_of_one_sender_fails_no_long_call_before_22_s` is expected to fail.

**Closed** by [one deadline](../one-deadline.md): the call finishes if its `timeout_s` leaves room, and otherwise fails inside it.
