# A parent's reform and a subgroup waited for each other

A model found it in simulated stories. After a loss, rank 1 went to `reform()`, while rank 0 waited for it in their subgroup. Each took the other for late, for 30 minutes by default. The manual only told programs to close the subgroup first.

**Cause.** The controllers knew of such a wait only in a subgroup that had made no step.

**Fix.** `client/subgroups/standstill.py` extends that to any subgroup or route in which the thread that connected has been blocked for 5 s. A reform lists its open calls, so a rank that has started the call is not taken for absent.

**Test.** The `reform` cases of `test_every_error_names_the_lost_host_within_30_s`, and the test after it for programs that must not fail.

**Cost.** A call fails if it has waited 5 s for another thread of a process that is reforming the parent.

**Left.** A rank whose agent is restarting is not covered: the reform goes on without it, and it waits until the others close the subgroup.

**A first try** took a poll of a send for a blocked thread. A tester found that: `test_nor_is_a_rank_stuck_that_has_only_polled_its_send`.
It also listed groups and not steps, so one open call excused all later ones: `test_a_call_that_was_open_at_the_reform_excuses_no_later_one`.

**Two waits were missed:** a receive from any rank, and a `join` with a timeout. A wait now has a set of steps and an end. It fails once the ranks that all of those steps need are in the reform.
A `join` of up to 20 s is only a poll, after which its rank may reform too. A longer one fails like `wait()`, even if its program would have reformed after it: nothing tells the two apart within 30 s.
`test_no_long_wait_in_a_subgroup_outlasts_the_parents_reform` shows both, and the test after it has those that must not fail.
