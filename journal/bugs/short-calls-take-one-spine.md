# All short calls between two hosts crossed one spine

Found by a tester, a model that had written none of the code.

**How it showed.** On static routes with eight spines, 48 groups' calls of 200 KiB needed 3.9 s, and most failed at 29 s.

**Cause.** A direct schedule keeps one path for each pair of hosts, and chose it from the two hosts' places alone.

**Fix.** Each further group of a pair takes the next point of a golden-ratio sequence. An offset from the group's id was tried first. It also moved groups that share no pair, whose paths had been evenly spread, and a simulated training job's first step then left its links idle for longer.

**Cost.** Two hosts with many groups open a connection across each spine.

**Test.** `test_short_calls_of_many_groups_spread_over_the_spines` in `tests/simulated/test_many_groups.py`.
