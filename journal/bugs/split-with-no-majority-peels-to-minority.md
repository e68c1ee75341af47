# When no side of a split had half, reforms peeled hosts off until a minority stepped alone

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** Three racks of two hosts lost their spines. After two plain reforms, all-reduces returned the sum of two ranks.

**Cause.** After three anchors had been outnumbered, `control/groups/membership/reachability.py` threw away what it had measured. The reform then went by
the blame, in which all who blame the root are one side. That side passed the quorum, and each generation halved the last.

**Fix.** The largest side that was found settles it, however small, so the quorum fails and all stay. Such a reform waits for every live
rank, and holds nothing against the root, which all had blamed and which was otherwise thrown out once the links had healed. Anchors
after the first are drawn at random, so that a side with half cannot be missed every time.

**Also.** That reform took 40 s, since each host's failure began the others' 4 s again. Failures within a second now share a round.

**Test.** `tests/client/simulation/test_splits.py`, and `test_a_split_with_no_half_is_not_left_to_the_blame` in `tests/client/test_muster.py`,
which replaces a test that asserted the old rule.
