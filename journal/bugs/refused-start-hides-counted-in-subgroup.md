# A refused start hid a subgroup's call that counted

A tester, which was a model that had written none of the code, found it. 0.3.0 was right.

**Cause.** The rule for refused starts knew only of a group's own collectives, so `counted` was false.

**Fix.** [The new rule](blocking-call-gives-way-nan-applied.md) covers messages and subgroups: `counted` is unknown, and the error's own is true.

**Test.** `test_a_refused_start_does_not_hide_a_subgroups_call` in `tests/client/simulation/test_counted.py`.
