# A restart beside a silent member stalled for longer than `rejoin_timeout_s`

**Open.** A tester, which is a model, noted it as a lead on real processes, before and after the fix for overruled members.

**How it showed.** A replicated job had two members, a spare and a checkpoint. One member's host was paused for good, and the other was killed and started again.
With `rejoin_timeout_s=70`, there was no step and no error in the 110 s for which the tester watched.

**Not done.** Nobody has traced the cause, tried a fix or written a test: it came too late for that.
