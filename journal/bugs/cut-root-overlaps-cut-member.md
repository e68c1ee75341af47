# Two short cuts that overlap fail a step if one is the root's

Found in a recorded run by a tester, a model that had written none of the code. The root was cut off from 0 to 12 s, and a member from 11
to 23 s. At 20.1 s the member was called silent. Two pauses at those times cost only time.

**Cause.** A paused root leaves its own stall out of a member's silence, and one that was cut off did not. The member, for its part, sees both cuts as one silence of the root.

**Fix.** The root leaves out the time in which it heard fewer than half of the hosts. That let cuts of 21 s in all pass.
Since 0.8.0 a member whose root is silent also sends datagrams to itself by way of three fellow members (`protocol/liveness/company.py`). If they return for a part of the silence only,
the rest was its own cut, and does not count. Cuts of 26 s in all now pass. A lost root, and a member that stays cut off, are still reported after 23 s.

**Cost.** Three datagrams a second from each member while its root is silent. A group of two has no fellow to ask.

**Failed try.** Members waited 26 s for a silent root, and not 23. The case above then passed, but three tests failed, two of them of the 30 s.

**Tests.** `test_so_do_shorter_ones_of_a_member_and_the_root` in `tests/simulation/test_one_deadline.py`. So are `test_two_short_cuts_that_overlap_cost_only_time_too` and `test_a_members_own_cut_does_not_hide_that_the_root_is_lost`.
