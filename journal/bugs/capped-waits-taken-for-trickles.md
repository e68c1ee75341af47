# A harmless pause failed steps on a crowded ceiling

Found by a tester, a model. With 100 subgroups on a ceiling of 16 KiB/s, a pause of 14 s failed calls that were a third through their planned time.

**Cause.** The root saw progress only when a frame arrived, and frames were up to 20 s apart. It took the wait for a slowing, which left no time for a pause.

**Fix.** A host that sends under a ceiling also reports how far its timetable has got, and the root counts that as progress. An unanswered frame stops the count,
so a cut is timed from the first frame across it, as the guarantees say. Other steps' messages are unchanged.

**Failed try.** Averaging the two shares made the rest of a step seem to grow when a sender's first report came, which failed it 24 s later. They are now multiplied.

**Not chosen.** Frames a few seconds apart. Far fewer groups would then have kept to the ceiling.

**Cost.** Ten bytes in each status of such a step.

**Tests.** `test_a_pause_between_two_frames_only_slows_the_steps`, and `test_steps_fail_within_30_s_of_their_first_frame_that_is_lost` for the other side.
