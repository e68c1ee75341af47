# The metrics missed the steps of a heartbeat that failed

Found by a model, by reading. While no controller answered, none of a job's steps was counted.

**Cause.** An agent emptied its meter into each heartbeat, whether or not that arrived.

**Fix.** Figures that got no answer are sent again unchanged, and the leader skips a repeat.

**Test.** `test_each_step_counts_once_in_the_metrics_though_heartbeats_fail`.

**Cost.** After a failure, newer figures come one heartbeat later. If a leader counts a heartbeat and dies before it answers, the next counts it too.

**Later.** An agent that is stopped leaves its unsent figures in its cache, and the next sends them: `test_the_metrics_have_the_steps_of_an_agent_that_has_ended`.

**Left.** An agent that is killed takes them with it, which that test's second case shows, and a leader those that nobody has scraped. Keeping them would take a write to a disk for every step.
