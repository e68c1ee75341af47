# With arrays of gigabytes, an error came after 33 s

A tester, which was a model, showed it with a cut and then a frozen agent.

**Cause.** The client gave up at 29.25 s, and then copied every shared array and marked the outputs before it raised.

**Fix.** An array that the agent only reads becomes copy-on-write, with no copy. The timer ends earlier by a low estimate of the rest: 0.7 GB/s for shared arrays that hold outputs, and 2 GB/s for marking.

**A failed try.** Copying only the lent pages is quicker still, but leaves the rest of the array within an old agent's reach, which two tests forbid.

**Cost.** Such a call bears up to 8 s less of overlapping pauses. That bound lets a pause of 15 s pass, so outputs that take over 8 s to mark still raise late (`test_a_call_whose_outputs_take_ten_seconds_to_mark_raises_in_time`).

**Test.** `test_a_call_with_large_outputs_gives_up_on_a_frozen_agent_sooner` in `tests/client/test_deadline.py`.

**Closed** by [one deadline](../one-deadline.md): no error comes after a call's timeout.
