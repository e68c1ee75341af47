# Many groups on a low ceiling failed with no fault

Found by a model that was fixing [their excess](small-groups-pass-ceiling.md). Steps failed as too slow after 24 s, though they were planned for 50.

**Cause.** Advice could slow a step to its part of a ceiling, however few frames it had. A step to which no frame comes for 24 s is taken for stuck.

**Fix.** No advice spaces a step's frames over 20 s apart. Frames that cross a ceiling take at most 30 ms there, down to 4 KiB, so that hundreds of groups fit in that time.

**Not chosen.** Counting the timetable as progress. A cut would then show only after the next frame, and so after more than 30 s. [It was chosen later](capped-waits-taken-for-trickles.md).

**Limit.** Groups that need over 20 s for one frame to each peer pass the ceiling, and do not fail.

**Cost.** Smaller frames on ceilings under about 140 Mb/s.

**Test.** `test_groups_of_one_frame_each_that_need_a_minute_together_do_not_fail`.
