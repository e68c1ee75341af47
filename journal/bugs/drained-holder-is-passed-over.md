# A job of one host went back to its checkpoint, though its drained host held the state

Found by a tester, a model that had written none of the code. 0.5.0 does not move such a job.

**How it showed.** The job was drained to its spare, which was killed in its first step and started again. It went back from step 31 to 0, beside the living process that it had just left.

**Cause.** With no member left, the restarted processes formed a generation alone. Nothing gave the idle holder a place.

**Fix.** If no step is known since the move, the old host takes the place again and the restarted processes join it as guests. Both look for a checkpoint, and the old state is taken only if it is later.
A checkpoint that only one of the two hosts can read counts. This changes who is in a restart, but not when one may go ahead.

**Failed try.** At first any request of the old host counted. One that had just been switched off then held up the restart for over 300 s. It must now have asked since the new processes came.

**Cost.** Such a restart takes up to 2 s longer, or 8 s if the old host has just fallen silent. If that host falls silent during the second handover, the job can wait for `rejoin_timeout_s`.

**Open.** The job still goes back if the old host is silent for over 8 s just then, or if either host is left out during the second handover. A longer wait would let a host that was switched off hold up the job.
With no `restore` it raises `StateError`, as before: one host commits alone, so nothing shows that the spare made no step. Nor is the old state used once a step is known, though it may be later than the checkpoint.

**Test.** `tests/client/simulation/test_drained_holder.py`, whose last two tests are expected to fail.
