# One rank that raises before its call hangs the whole job

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** The job stood still and printed nothing, for as long as its timeout of 30 minutes.

**Cause.** The rank's supervisor lowered only its own arrival timeout, and the longest of all hosts' counts. The peers' workers waited for the one that had raised.

**Fix.** That supervisor aborts the group after 10 s, and the worker prints its exception after half a second.

**Cost.** The exception is printed twice if the rank has had to wait.

**Test.** `test_a_rank_that_raises_before_its_call_says_so_at_once_and_is_replaced` in `tests/torch_backend/job/test_effects.py`.
