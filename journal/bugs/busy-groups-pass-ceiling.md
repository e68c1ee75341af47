# Many busy groups passed a link's `max_gbps`

Found by a tester, a model that had written none of the code. Forty subgroups with a call each, which needed 19 s at the ceiling, took 10 s, and 2.3 s in their first round.

**Causes,** by reading. No step of a large crowd is paced to over 10 s, so that neither idle groups nor wrong advice can fail it. And new groups count as one until the controllers have counted them.

**Fix.** Advice may slow a step to its group's part of the ceiling, however long that takes, since its limit now grows with its rivals. Without advice it still
opens at no more than 10 s. A host also counts its own groups that use a ceiling, whatever the controllers say.

**Failed try.** A slower opening, by the number of groups that the host is sending for. The first of them knew of none, and groups that only waited could have failed a step that got no advice.

**Measured.** On a testbed of four hosts, forty subgroups whose calls need 19.2 s at the ceiling took 14.1, 19.5 and 19.2 s in three rounds.

**Later.** In that first round, the groups that started first knew of few others. [That was fixed too](small-groups-pass-ceiling.md).

**Cost.** A host's groups on different links with ceilings slow each other until advice comes.

**Tests.** In `tests/simulated/test_ceilings.py`: `test_so_do_busy_groups_that_need_over_ten_seconds_together` and the next.
