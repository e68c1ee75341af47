# A parent's reform and a subgroup waited for each other

A model found it in simulated stories. After a loss, rank 1 went to `reform()`, while rank 0 waited for it in their subgroup. Each took the other for late, for 30 minutes by default. The manual only told programs to close the subgroup first.

**Cause.** The controllers knew of such a wait only in a subgroup that had made no step.

**Fix.** `client/standstill.py` extends that to any subgroup or route in which the thread that connected has been blocked for 5 s. A reform lists its open calls, so a rank that has started the call is not taken for absent.

**Test.** The `reform` cases of `test_every_error_names_the_lost_host_within_30_s`, and the test after it for programs that must not fail.

**Cost.** A call fails if it has waited 5 s for another thread of a process that is reforming the parent.

**Left.** A receive from any rank of a subgroup is not covered. Nor is a rank whose agent is restarting: the reform goes on without it, and it waits until the others close the subgroup.

**A first try** took a poll of a send for a blocked thread. A tester found that: `test_nor_is_a_rank_stuck_that_has_only_polled_its_send`.
It also listed groups and not steps, so one open call excused all later ones: `test_a_call_that_was_open_at_the_reform_excuses_no_later_one`. A `join` with a timeout still waits for that timeout.
