# A restart beside a slow port fails a step

Found by two simulated tests, once one more byte in a datagram had changed their courses. Both showed faults of the system.

**A restarting agent was called dead.** A host behind a port at 1% lost the root's verdict in its queue, and was then refused by the agent that had stopped in order. It waited only 1 s for the root.
Where its way to the root has a link that was lately slow or cut, it now waits for 12 s. That is also the cost, if the agent is really dead and the root does not answer.
`test_a_restart_does_not_give_a_slowed_step_more_time` in `tests/simulation/test_one_deadline.py` shows it.

**A healed port seemed still to crawl.** The resets of the old agent's connections had been lost in the full queue, so the rerun's frames waited in those for 2 s. The old trouble stood meanwhile, and
a pause made it fatal. A host now drops its connections to another as soon as a group names a new agent there (`Loop.meet`).
`test_a_port_that_healed_during_a_restart_does_not_make_a_later_pause_fatal` in `tests/simulation/test_healing.py` shows it.
