# Short calls crawled on a long link

Found by a tester, a model that had written none of the code. The [fix for short calls' collapse](short-calls-collapse.md) had caused it, and no release had it.

**How it showed.** Over a round trip of 0.2 s, 32 groups' calls of 200 KB took 3.5 s a round, where they had taken 0.8 s. With a longer trip and 160 groups, calls failed.

**Cause.** Their window opened at 256 KiB in each round, whatever the path held.

**Fix.** It opens to what the path holds in a round trip. A round now takes 1.2 s. The case of 160 groups was not run again.

**Cost.** In the simulator, such a link carries 1.6 times the payload.

**Test.** `test_short_calls_fill_a_long_link` in `tests/simulated/test_many_groups.py`.
