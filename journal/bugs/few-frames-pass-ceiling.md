# Groups with a few frames each passed `max_gbps`

Found by a tester, a model. In their second round, 72 subgroups used 1.2 to 1.4 times the ceiling, though a frame for each took only 18 s.

**Cause.** The least pace fitted a step's opening wait and one frame into 20 s, and then held for all of its frames.

**Fix.** It leaves out the opening wait, which [can no longer fail a step](capped-waits-taken-for-trickles.md).

**Test.** `test_groups_that_need_under_20_s_for_a_frame_each_keep_to_the_ceiling`.
