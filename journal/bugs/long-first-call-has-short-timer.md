# A long call that is first made during a restart fails on the short calls' timer

A model recorded it as [a cost of the one timer](../one-timer.md#costs). A restart of 20 s and a pause of 14.5 s fail it after 29.5 s, though the same call outlasts them once it has begun.

**Cause.** The timer runs until a plan is known to be long, and no agent has told the rank of one yet.

**Fix.** Open. None was tried.

**Test.** `test_a_long_call_that_is_first_made_during_a_restart_outlasts_a_pause_too`, which is expected to fail.

**Closed** by [one deadline](../one-deadline.md): the call finishes if its `timeout_s` leaves room, and otherwise fails inside it.
