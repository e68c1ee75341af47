# A crawling step starved a connection, and failed late

Found in the simulator by the models that wrote the protocol. Behind a port at 2 to 7% of its rate, 3 of 96 steps failed 30 to 35 s after it slowed.

**Cause.** The step was set to finish, so nothing failed it. A connection then got no frame through the full queue, and had 24 s of its own. The
verdict went once to the blamed host, into that same queue.

**Fix.** A step that has been slow for 26.5 s could only fail late, so it is spared: it has eight times its limit, and while it moves, a starved connection
is no trouble. A member leaves it to the root to judge frames that go unanswered in a call that was slow already. A blamed host that is still heard is told until it answers.

**Costs.** If a link starts to drop all large frames in such a step, that is timed from when the step stops moving.

**Failed tries.** Failing the step at 28.5 s for any trouble of 16 s left a connection that began to starve later its own 24 s. Excusing starved connections
before the 30 s were over only moved errors from 24 s to 33 s. What still comes late is in [the long queue's entry](slow-root-port-tells-late.md).

**Tests.** `test_a_step_that_starves_a_connection_fails_within_thirty_seconds` and `test_a_blamed_host_behind_a_full_queue_is_told_again` in
`tests/simulation/test_one_deadline.py`, and `test_a_connection_that_starves_in_a_spared_step_has_its_turn` in `test_healing.py`.
