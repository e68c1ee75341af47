# More than eight groups of short steps passed a `max_gbps`

Found by reading. In the simulator, 24 groups sent twice the ceiling.

**Cause.** Steps too short for advice divide a ceiling by the number of groups on the link, and the controllers counted no further than eight.

**Fix.** They count all. Above eight the number is rounded up, so that a new group seldom changes the others' orders.

**Cost.** Idle groups count too, so on a link with `max_gbps` they slow short steps further than before. To keep that from failing a step, those beyond eight
stretch it to no more than 10 s. Only groups that need longer than that together [passed the ceiling after that](busy-groups-pass-ceiling.md).

**Idle groups.** That cost was [a bug of its own](idle-groups-stretch-capped-steps.md).

**Wrong guess.** A limit of 2 s, which the test's slowed links reached.

**Test.** `test_so_do_the_short_steps_of_many_groups` in `tests/simulated/test_ceilings.py`.
