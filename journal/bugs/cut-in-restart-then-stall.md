# A cut during a restart was reported after 40 s, if a rank's own agent then stalled

Known from reading since [one deadline](../one-deadline.md), and shown in a simulation by the model that mended it. A host's data links were cut as its agent began a restart of 20 s.

**Cause.** A rank that resumes counts from when the other hosts were last in contact, so that a pause of its own agent does not fail the call. Only its agent knew that the restarted host was still unheard.

**Fix, in part.** From 0.6 s after the resumption, the agent's beats carry the earlier date until all hosts have been heard. The error then comes after 26 s.

**Left.** If the agent stalls within that 0.6 s, the error takes 40 s. No rule keeps both promises there: the rank sees the same as in a pause after a healthy restart, which must cost only time.

**Tests.** `test_a_cut_during_a_restart_is_timed_from_then_though_a_ranks_own_agent_stalls`. `test_so_it_is_if_that_agent_stalls_as_the_group_resumes` is expected to fail.
