# A spine whose drain has just been undone is called dead

**Open.** Found by a tester, a model that had written none of the code.

**How it showed.** Behind ECMP switches, `status` had its four healthy links at 0%, and for 20 s a drain of the other spine was refused.

**Cause.** Agents keep off a link for 20 s after it was last to be spared, but the coordinator expects traffic on it at once.

**Fix.** None has been tried. The two must agree on which links are spared. The test shows the agents' side only, so a fix in the coordinator would need another.

**Test.** `test_a_link_whose_drain_is_undone_is_used_before_it_could_be_called_dead` in `tests/simulated/test_forbidden_links.py`, which is expected to fail.
