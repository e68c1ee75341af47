# A job of one host went back to its checkpoint, though its drained host held the state

**Open. Grade 1.** Found by a tester, a model that had written none of the code. 0.5.0 does not move such a job.

**How it showed.** The job was drained to its spare, which was killed in its first step and started again. It went back from step 31 to 0, beside the living process that it had just left.

**Cause.** With no member left, the restarted processes formed a generation alone. Nothing gave the idle holder a place.

**Tried and undone (1292b0af).** If no step was known since the move, the old host took the place again and the restarted processes joined it as guests. Both looked for a checkpoint, and the old state was taken only if it was later.
At first any request of the old host counted, and one that had just been switched off held up the restart for over 300 s. So it had to have asked since the new processes came.

A second tester (a model) then pulled the drained host's data cable, as an operator does next. The restart stalled for 323 s, where it had taken 0.6 s, and then ran on the unplugged host.
If that host could not see the later checkpoints, the job went on from step 27 in place of 60. If its `restore` raised or hung, so did the job. A restart of the spare's agent still lost the steps.
That is worse than the bug, since a drained host is one that nobody should rely on. The tests of faults during that second handover went with it.

With no `restore` the job raises `StateError`: one host commits alone, so nothing shows that the spare made no step.

**Tests.** `tests/client/simulation/test_drained_holder.py`, whose first and last are expected to fail.

**Closed.** [A job of one host no longer moves](../one-run.md#a-job-of-one-host-stays-through-a-drain). `test_a_drained_job_of_one_host_stays_and_loses_no_step` replaces those tests.
