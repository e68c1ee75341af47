# A spare that joined later made a healthy rank die

Found by a tester, a model that had written none of the code.

**How it showed.** At the next loss a member died of "calls do not match", and the spare finished the job alone. A drain moved no rank to that spare.

**Cause.** Each rank chose the kind of its commit by its own number of spares.

**Fix.** [The launch's record says whether it has spares](../one-run.md#spares-that-join-later).

**Test.** `test_a_later_spare_takes_a_lost_rank` and those after it in `tests/client/simulation/test_all_ranks.py`.
