# A healthy step on thin links is taken for a standstill

An existing simulation showed it, once a change of one byte in a datagram had altered its course. A step that was planned for 79 s kept to its plan and met no fault,
yet failed with "one host after another gave no sign of life".

**Cause.** Its own frames delayed heartbeats by 2 to 4 s. The root joined those silences into one pause, and excused it only while it saw a long queue.
At the first look with a shorter queue, all 28 s counted.

**Fix.** A standstill begins no sooner than the last look at which the step moved well and a queue explained the silences.

**Test.** `test_a_slow_healthy_step_is_not_killed_and_sends_nothing_twice`, unchanged. Of 12 courses, three failed before the fix and none after.
