# An agent's restart after a run held the spare for 300 s

Found by a tester, a model that had written none of the code. It came with [an earlier fix](spare-exits-though-all-members-died.md).

**How it showed.** The job's next group failed for want of the spare. If the members ended with `os._exit(0)`, the spare raised.

**Cause.** Any new agent counted as a lost host. And an agent did not hand on a process that had only just begun to rest, so the next saw neither its life nor its end.

**Fix.** An agent hands on every resting process. A host is not lost if its agent stopped in order with no reboot, if its ranks were seen to end, or if members wait in a plain group.

**Cost.** After an agent's crash there, a spare still waits and raises, unless a member's Python exits normally or calls `connect`.

**Test.** `test_a_new_agent_does_not_keep_a_spare_from_the_programs_next_group` and `test_a_spare_is_told_of_the_end_if_they_exit_unannounced_after_an_agents_restart`, in `tests/client/simulation/test_between_runs.py`.
