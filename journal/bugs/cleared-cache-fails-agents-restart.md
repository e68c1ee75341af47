# After its cache was cleared, an agent's orderly restart lost a busy rank

A fix caused it, and no release had it. Found by a tester, a model that had written none of the code.

**How it showed.** The job failed, though the rank was inside its arrival timeout.

**Cause.** The notes for a crash had named the rank's beacon in the cache long before, and a socket can be named only once.

**Fix.** The notes have a socket of their own, in memory. Each rank and its agent hold one more descriptor.

**Test.** `test_a_marker_leaves_the_beacon_for_an_orderly_stop_to_name` in `tests/agent/test_crash_notes.py`.
