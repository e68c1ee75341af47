# Groups on the same hosts each took a whole relay buffer

Found by a model that measured the agents' memory on a testbed. Under eight reduce-scatters on a line of four hosts, a relay grew by 4.5 times its buffer of 16 MiB, for as long as they ran.

**Cause.** Such groups share one schedule, and the ledger counted them as one. Also, a new group got its schedule before the others had shrunk.

**Fix.** A room counts once for each group, rounded up to a power of two so that replans are few. A new group is not told its version while one that it meets is being replanned, or still runs on a larger part.
It then waits, or borrows its direct schedule.

**Failed try.** Waiting only until the smaller plans were published left 1.2 times a buffer of 64 MiB in the first round.

**Not chosen.** Planning the new group for what is free. That is often nothing, and a group with no schedule for its part gets the whole.
Nor do these rules apply to a job whose calls could never fill a buffer, which would only be stalled.

**Failed try.** That was then tried for groups that are solved alone, as the open test asks. It passed, but four other cases failed: groups ended with 1.3 to 1.7 times a buffer between them, or with no relay at all.

**Measured** with `python -m benchmarks.group_limits`, in single runs on three busy cores. The relay now grows by 1.3 to 1.8 times a buffer of 16 MiB, and by 0.6 of one of 64 MiB.
With a buffer of 2 MiB it still grows by 27 MiB. So about 3 MiB for each group seems not to depend on the buffer, and I did not trace it.

**Measured again.** Eight groups used 0.81 to 0.95 of the ceiling. The relay grew by 0.87 to 0.97 of a buffer of 16 MiB, and with calls of 8 MiB by 6.6 times one of 2 MiB.
There each group had its eighth. Of the 13 MiB, the pump's frames of all kinds took about 5, and one schedule's tables 1.4. The rest was not traced.

**A group that calls at once** had reported no schedule in use, and so did not wait, though its direct schedule came in the same orders. It now does:
`test_and_so_does_one_that_gets_its_direct_schedule_in_the_same_orders`. The other cases were given up, since a wait could fail their calls.

**Still open.** A group with no direct schedule does not wait, since it would fail if the replans took 28 s. Nobody waits for a pinned plan, or one whose replan failed. A group for which no schedule fits its part gets the whole.

**Cost.** In a job with large sums, idle groups shrink the others' parts too, and a new group's first such call can wait 5 s.

**Tests.** `test_a_new_group_gets_its_schedule_only_once_the_others_have_made_room` and those after it. The last is expected to fail.
