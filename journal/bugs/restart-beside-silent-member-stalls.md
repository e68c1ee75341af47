# A restart beside a silent member stalled for longer than `rejoin_timeout_s`

A tester, which is a model, noted it as a lead on real processes. Another model traced it on the simulated cluster.

**How it showed.** A replicated job had two members, a spare and a checkpoint. One member's host was paused for good, and the other was killed and started again.
With `rejoin_timeout_s=70`, there was no step and no error in the 110 s for which the tester watched. The error came after 120 s, and wrongly asked for the launch's id.

**Cause.** A process asks in tries, each as long as the arrival timeout. Its time began only when the first had ended, and was looked at only between two. So an error could be two arrival timeouts late.
Only a try's last answer counted as a sign of life, so a process could also give up early. Three such cases turned up:

- A spare raised soon after its job fell silent, if a long try was about to end.
- A spare that had been paused for longer than the timeout raised beside a healthy job. Its last request withdrew, and was answered before the controllers had looked at the launch.
- An idle host raised while the controllers were [waiting for a silent member](restart-overrules-living-member.md). That ended a job which would have gone on from its checkpoint.

**Fix.** `client/session/rejoining.py` counts from the last answer that showed life, and ends a try when the time is over. A short timeout never cuts a try below its usual length.
The controllers tell every process that they are waiting for a holder. A restarted member's error names the ranks that are missing.

**Cost.** A process no longer waits on by chance, so a member that returns just after the timeout finds the rest gone. The job still does not go on with the spare in the silent member's place, since no member has come.

**Test.** `test_a_restart_beside_a_silent_member_raises_after_the_rejoin_timeout` and the three tests after it, in `tests/client/simulation/test_idle_spares.py`. On real processes the error came after 73 s.
