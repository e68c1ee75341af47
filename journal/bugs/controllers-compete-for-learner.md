# Two returning controllers competed for etcd's one learner

A lead from a tester, a model that had written none of the code, which had only read it there. It was not reproduced.

**Cause.** A candidate asked for 2 s and rested for 1 s, so it could keep missing the second for which a broken one let go.

**Fix.** It keeps asking for as long as another may be the learner.

**Test.** `test_one_rejoins_while_another_keeps_taking_the_learners_place`, on five replicas of which one has an etcd that never starts.

**Cost.** The healthy one still waits up to 30 s for the other's turn to end. The majority serves meanwhile.
