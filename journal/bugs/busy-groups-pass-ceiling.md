# Many busy groups pass a link's `max_gbps` (open)

Found by a tester, a model that had written none of the code. Forty subgroups with a call each, which needed 19 s at the ceiling, took 10 s, and 2.3 s in their first round.

**Causes,** by reading. No step of a large crowd is paced to over 10 s, so that neither idle groups nor wrong advice can fail it. And new groups count as one until the controllers have counted them.

**To try.** No fix has been tried. A host could count the groups that it sees sending, whatever the controllers say. Pacing past 10 s also needs a step's limit to allow for its rivals.

**Test.** `test_so_do_busy_groups_that_need_over_ten_seconds_together` in `tests/simulated/test_ceilings.py`, which is expected to fail. The first round has none.
