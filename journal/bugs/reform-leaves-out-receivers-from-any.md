# A reform leaves out healthy ranks that wait in a receive from any rank

Found by a tester, a model that had written none of the code. Release 0.5.0 has it too.

**How it shows.** Ranks 0 to 2 meet an error in their subgroup, close it and reform the parent. Ranks 3 to 5 then each receive from any rank in the parent. They raise only at the arrival timeout, as `late`. By then the reform has gone on without them. With a named source, or if the parent is aborted before the reform, all six go on at once.

**Cause.** A rank that goes to a reform ends its messages as one that closes the group does, and a receive from any rank ignores that. The receive also fails once all that could answer it are in the reform, but here the receivers could still answer each other.

**Not taken.** To count a reform as an exit would end these receives after 25 s. But a rank may reform at any time, so that would also fail a healthy receive that another rank answers later.

**Fix.** A process that is blocked in a message asks, with its signs of life, who has gone to the reform. If any rank has, the message fails 5 s before the arrival timeout would leave this process out. Until then it may still be answered. The cost is a list of the group's ranks in those signs.

**Tests.** `test_a_reform_leaves_out_no_rank_that_waits_in_a_receive` and `test_a_receive_from_any_rank_may_be_answered_while_a_reform_waits` in `tests/client/simulation/test_hearsay.py`.
