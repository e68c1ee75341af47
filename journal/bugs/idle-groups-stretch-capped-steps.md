# Idle subgroups slowed short steps on a link with `max_gbps`

Found by a tester, a model that had written none of the code. With 200 of them a dispatch took 20 s in place of 0.9, with no error.

**Cause.** Since [all groups count](many-groups-pass-ceiling.md), idle ones have their part of a ceiling too. Only the coordinator knows who is sending, and a small
step took no advice, however long its part made it.

**Fix.** On a shared ceiling, a step that would outlast a round takes advice, whatever its size. On 16 simulated hosts, one that 200 groups had stretched from 0.10 s to 1.58 takes 0.10.

**Also.** A host kept one debt for all its groups, and each charged it for a whole part. So three busy groups got 37% of the ceiling together, and 64 swung between 62 and 135%.
Each group now has its own debt. And steps of tiny blocks passed the ceiling by up to 60%, as their headers and votes were not counted.

**Failed try.** Giving a step at least its host's part was the first fix. It gains little on a large cluster, and stays for steps under a round.

**Cost.** Idle groups can still stretch a shorter step to a few rounds, about 40 ms.

**Tests.** The last five in `tests/simulated/test_ceilings.py`.
