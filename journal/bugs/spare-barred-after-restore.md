# After a restore, a dead host kept out another job's spare

Found by a tester, which is a model. The job used a grant, and its next loss ended it.

**Cause.** Grants [wait for every host](silent-host-knows-revocation.md), and only ranks that had been in a generation were exempt.

**Fix.** Spares are exempt too, since they can start no launch. `timeweave launch`, which the tester named as a lead, now asks for the controllers' era as `grant` does, so its new grant does not wait.

**Test.** `test_nor_does_a_spare_unless_it_is_known_as_revoked` and `test_nor_does_one_that_a_launch_on_a_testbed_makes`.

**Cost.** While only silent hosts know of a revocation, a spare with that grant can join a running launch of the same owner. Replacements still wait, since they can go on with no running rank. `timeweave launch` starts 1 s later if no controller answers.

**The spares' exemption is undone.** Another tester showed that cost: a revoked spare was given a job's state. That is worse than a wait which a drain ends.
The first test is now `test_a_good_spare_does_not_wait`, which is expected to fail, beside `test_a_spare_waits_while_only_a_silent_host_knows_of_its_revocation`.

**Given up.** Let the silent host know of this spare's revocation in one history, and not in another. The store, the folder, the grant and every message are the same in both.
So a rule that admits the good spare admits the revoked one. A new grant, or a drain, is the operator's word on which it is.

**Closed in 0.7** by the [list of allowed grants](../grants.md), which has no notes and waits for no dead host. `tests/control/test_grants.py` has the case.
