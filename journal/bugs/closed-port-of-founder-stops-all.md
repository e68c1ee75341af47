# A founder that nobody could join kept all controllers down

Found by a tester, a model that had written none of the code. One etcd port was closed, which did no harm until a power loss.

**Cause.** A founder is a quorum by itself, so no other recovery was tried.

**Fix.** A generation that has not gained a majority in 15 s is founded again, by one that has not been tried.

**Test.** `test_a_founder_that_nobody_can_join_makes_way`.
