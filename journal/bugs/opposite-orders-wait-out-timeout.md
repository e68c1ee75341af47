# Blocking calls on two groups in opposite orders fail only at the timeout

Found by a developer, a model, by running the users' cases under PyTorch. Each rank waited for the other in another group. The error says so, but comes only at
the arrival timeout, which under PyTorch is 30 minutes by default. 0.3.0 does the same. Asynchronous calls in opposite orders finish.

**Cause.** A rank that is alive is only ever late, and nothing looks for a cycle.

**Fix, under PyTorch.** A process knows whether its only thread is blocked. After 10 s it writes its groups' counts of calls to PyTorch's store, and looks for a ring there
(`client/torch/deadlock.py`). `tests/torch_backend/test_losing.py` has a ring of four.

**Fix, in the plain client.** It has no shared store, so such a process tells the controllers its groups' steps every 5 s, and they look for the ring (`client/session/deadlocks.py`, `control/groups/membership/deadlocks.py`).
They store nothing. The backend keeps its own search, since it alone knows of its queued calls. The cost is one weak reference for each wait, and those requests during a wait of over 10 s.

**Fix, for messages and new subgroups.** A message's route is a group, so it is told of like the others. Either end may not have made it yet, as with a subgroup that is made at its first use.
So a process that waits at a group's first step also lists the members, and one that does not know the group has not called in it. A route with a step open is never needed, since it goes on by itself.
On real processes both fail after 17 s. The cost: a rank of a launch with no subgroups now also makes those requests, and a ring of messages fails though a timeout of over 17 s would have opened it.

**Fix, for PyTorch's messages.** Its search counts routes too, unless a message is still queued. A rank with an open future is no longer taken for stuck, since a callback may make the call.
`test_so_do_messages_that_nothing_else_can_answer` has both. To spare the store, a rank with one process group takes part only once it has made a message, and only among up to 256 ranks.

**Open** for the rest of those, beside a pause (`test_a_pause_does_not_put_off_the_error_of_opposite_orders`), under a `Job` while the backend has threads, and with no controller. Also for a receive that several ranks could answer,
which needs none of them alone (`test_three_ranks_that_all_receive_from_any_fail_in_30_s`), and for a new group of over 256 ranks, whose lists would grow with the square.

**No fix is possible** if a process has another thread or a callback. Take two programs that are alike for 30 s, with a thread that sleeps. In one it then makes the missing call, as an asynchronous
checkpoint does, and in the other it never does. The first has only a late rank, which is owed its arrival timeout, and nothing tells the two apart in time.

**Test.** `tests/client/simulation/test_opposite_orders.py`, which also has those programs that must not fail.

**The first fix failed a healthy group,** as a tester showed: one wait of the ring had ended by its own timeout, and nothing withdrew it. Now every wait must be told of again after the ring is first seen, which costs 6.5 s.
`test_a_ring_that_a_timeout_has_opened_fails_no_other_group` shows it. The same tester found that a ring through a subgroup which a rank has yet to make was missed.
Another tester moved that timeout into those 6.5 s. So a process now also withdraws a wait that has failed.

**Fix, for a receive from any rank.** Its process tells of all its routes, as alternatives. The controllers drop every wait that one of its steps could still end, until none is left to drop, and look for a ring among the rest. That grows with the square of the ranks, so it stops at 32 routes. `test_three_ranks_that_all_receive_from_any_fail_in_30_s` now passes, and `test_a_receive_from_any_rank_waits_while_one_rank_may_yet_answer` guards the other side.
