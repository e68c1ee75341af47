# Short calls crawled on a lossy cable

Found by a tester, a model that had written none of the code. The [fix for short calls' collapse](short-calls-collapse.md) had caused it, and no release had it.

**How it showed.** Four groups' calls of 200 KB failed at 28.5 s over a cable that lost 70%. With no window they had taken 5 to 8 s.

**Cause.** Losses cut their window to one datagram, though no queue had caused them.

**Fix.** While no queue shows, losses do not cut that window below 256 KiB.

**Cost.** Where queues are too short to show, each such window may keep 256 KiB in flight whatever it loses.

**Test.** `test_short_calls_do_not_crawl_on_a_lossy_cable` in `tests/simulated/test_many_groups.py`.
