# A crawling step starved a connection, and failed late

Found in the simulator by the models that wrote the protocol. Behind a port at 2 to 7% of its rate, 3 of 96 steps failed 30 to 35 s after it slowed.

**Cause.** The step was set to finish, so nothing failed it. A connection then got no frame through the full queue, and had 24 s of its own. The
verdict went once to the blamed host, into that same queue.

**Fix.** At 28.5 s into a slowed step, any trouble that has lasted 16 s fails it. A blamed host that is still heard is told until it answers.
None of 144 such steps now fails late.

**Costs.** Fewer of them finish: 15 of 144, where 16 of 96 did.

**Failed try.** Members that applied the same rule themselves mended none of 12 late stories.

**Open.** A connection that starts to starve over 12 s into the step still has its own 24 s. With stalls and restarts as well, about 1 in 6 random stories
of a port at 1% fails late, mostly by under 3 s; see [the restart's entry](slow-step-then-restart.md).

**Tests.** `test_a_step_that_starves_a_connection_fails_within_thirty_seconds` and `test_a_blamed_host_behind_a_full_queue_is_told_again` in
`tests/simulation/test_one_deadline.py`.
