# A hundred groups with small calls passed `max_gbps`

Found by a tester, a model that had written none of the code. With 64 KiB each, they used 1.2 to 1.3 times the ceiling after their first round, and twice the ceiling in it.

**Causes.** Advice counts only frames, and it cancelled the debt for a step's answers and votes. A step that advice had slowed to over 10 s was charged for 10, so it owed nothing though its last frame had left early.
And a step could be slowed only for the groups that had begun before it.

**Fix.** An advised step owes the rest of its timetable and its overhead. Its rivals are counted at each advice. On a shared ceiling it starts half a frame late, and by no more than a tenth of its timetable.

**Failed try.** Starting late by all that follows a host's last frame. The latest host sets the group's time, so busy groups got 70% of the ceiling, and real steps [failed](capped-steps-fail-between-frames.md).

**Measured.** On a testbed of two hosts, rounds that need 50 s at the ceiling took 49.6 and 52.1 s, against 24.8 and 41.0 before.

**Cost.** Up to a tenth of a step that follows a rest, on a ceiling that groups share.

**Tests.** `test_a_hundred_groups_with_small_calls_keep_to_it` and the one before it.
