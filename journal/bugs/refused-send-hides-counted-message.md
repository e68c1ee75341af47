# A refused `isend` hid an earlier message that counted

A tester, which was a model that had written none of the code, found it. 0.3.0 was right.

**Cause.** The rule for refused starts knew only of a group's own collectives, so `counted` was false.

**Fix.** [The new rule](blocking-call-gives-way-nan-applied.md) covers messages and subgroups: `counted` is unknown, and the error's own is true.

**Test.** `test_a_refused_send_does_not_hide_a_receive` in `tests/client/simulation/test_counted.py`.
