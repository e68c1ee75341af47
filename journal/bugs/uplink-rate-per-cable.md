# `import --uplink-gbps` gave its rate to each cable, and to the wrong ones

Found by a tester, a model that had written none of the code. On a fabric's dump, `leaf1=200` wrote 800 Gb/s for a leaf with four cables to its spine.
In three tiers, a middle switch's rate also went to its cables down to the leaves. 0.3.0 has both.

**Cause.** Rates were written for Slurm's files, which have one link to each parent and say which that is. In a dump the switch whose name sorted first was taken for the lower.

**Fix.** Parallel cables share the rate. The lower switch is the one nearer to the hosts, or else the one with more of them, as a spine may have a host for management.

**Cost.** Such a dump's `links` may come in another order than 0.3.0 wrote them.

**Test.** The last two in `tests/model/test_import.py`.
