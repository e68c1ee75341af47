# A slow trunk failed an all-reduce inside its limit

A tester, which was a model, found it on real agents before its release. With the trunk between two racks at 8%, the call failed after 27 s. It had finished in 61 to 68 s.

**Cause.** [The forecast of a next step](second-step-fails-late.md) timed all of a host's bytes at the rate of its remainder, though only a part of them crosses the trunk.

**Fix.** There is no such forecast while a link that is named as slow is anything but some host's one cable. The tester's calls finished in 4 runs of 4.

**Failed try.** The links' ratings cannot tell the cases apart. In simulation a trunk at 8% was rated from 0 to 25%, and a port at 3% from 0 to 35%.

**Cost.** By reading, a trunk that slows late in a first step can again fail the second over 30 s later. So can a port, if a trunk is wrongly named beside it.
About 40 simulated slowings of a trunk all failed in time, nearly all because a connection starved or a queue grew, so there is no test.

**Left.** With queues of 64 KiB, a simulated trunk at 6 to 8% still fails such a call, after 23 to 27 s. In the runs whose errors were read, a connection had starved.

**Test.** `test_a_trunk_that_keeps_both_steps_inside_their_limits_fails_neither`. `test_nor_does_one_with_a_short_queue` is expected to fail.

**Closed** by [one deadline](../one-deadline.md): the call finishes if its `timeout_s` leaves room, and otherwise fails inside it.
