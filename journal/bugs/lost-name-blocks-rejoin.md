# While a lost controller's name did not resolve, no other could rejoin

Found by a tester, a model that had written none of the code. The next restart stopped the service, with four of five running.

**Cause.** A joining etcd resolves every listed member, and the dead one was still listed.

**Fix.** Admission removes the members whose names neither the candidate nor its sponsor can resolve, if those are a minority.

**Test.** `test_one_rejoins_while_another_is_lost_with_its_name`.
