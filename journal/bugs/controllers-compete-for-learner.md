# Two returning controllers competed for etcd's one learner

A lead from a tester, a model that had written none of the code, which had only read it there. It was not reproduced.

**Cause.** A candidate asked for 2 s and rested for 1 s, so it could keep missing the second for which a broken one let go.

**Fix.** It keeps asking for as long as another may be the learner.

**Test.** None of its own. The faults on five replicas in `tests/storage/test_replicated.py` can return two at once.
