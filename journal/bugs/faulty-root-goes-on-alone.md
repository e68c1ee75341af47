# A root that could not receive threw out every other host

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** The root blamed all seven for their silence, twice running. They were left out, and it stepped on alone with no
`min_size`.

**Cause.** The quorum was checked before hosts were left out. And hosts that heard and repeated a verdict against most of the
group were taken for its culprits.

**Fix.** `control/groups/membership/blame.py` turns such a verdict against the hosts that it spared. The quorum is checked again after every
exclusion. If too few would remain, all stay.

**Test.** `test_a_root_that_blames_all_who_hear_it_is_the_one_left_out` and `test_the_quorum_is_counted_after_hosts_are_left_out`
in `tests/client/test_reform_rules.py`.

**Also.** Refusing the reform in place of keeping everybody was weighed: the ranks would repeat the same old blame for ever, even
after the links had healed. The second test showed that in a split into three, the smaller sides outvoted the root of the largest.
Only the side that stays votes now. **Cost.** A root whose link flaps is left out only at its second verdict.
