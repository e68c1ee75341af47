# A kept `group.start` failed every call, and each was said to count

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A program looked up `group.start.all_reduce` once. After a reform each call raised, `counted` was true, and -1
was applied.

**Cause.** Each generation had its own `start`, which noted errors in a ledger that no reform read any more.

**Fix.** A group has one `start`, which follows it into each generation. A `Pending` from an earlier one passes its verdict on to
the next reform.

**Test.** `a_kept_start_is_used_after_a_reform` in `tests/client/simulation/test_elastic.py`, which also catches the bug when it
is planted again.
