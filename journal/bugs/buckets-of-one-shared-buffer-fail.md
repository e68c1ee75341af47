# Calls on the buckets of one shared buffer failed at once, as too slow

**Found by** a tester, which is a model, with no fault. 48 all-gathers on the buckets of a shared buffer of 384 MiB failed within 2 s, "less the 37 s that its outputs take to mark".

**Cause.** To take memory back from a frozen agent, the client copied the whole segment, which a lease rounds up. The deadline counted that once for each open call.

**Fix.** Only the bytes that an agent may still write are copied, and the deadline counts only those: 0.8 s here. That also shortens the time set aside for experts' calls, whose segments have room to spare.

**Cost.** None. After such a failure less memory is doubled.

**Test.** `test_the_time_for_marking_counts_each_bucket_once` in `tests/client/test_marks.py`.
