# Two threads could give their transfers one number

A tester, a model, gave it as a lead from reading. A test that holds both threads at that point showed it: a send that had returned was said
not to count. It was not shown on an unchanged program.

**Cause.** The next number was read and written in two steps.

**Fix.** Numbers come from one counter, and may be posted out of order.

**Test.** `test_transfers_that_two_threads_start_at_once_have_their_own_verdicts` in `tests/client/test_pairs.py`.
