# After a member was drained, one dead link failed its job

Found by a tester, a model that had written none of the code. It was a regression of [sparing that member](drained-member-still-relays.md). On a ring of four, the only way round led through it.

**Cause.** The schedule had the host in `no_relay`, which agents never pass, and a step in flight cannot change its version.

**Fix.** The host is barred only while the schedule is planned. Agents know it as a poor relay, which they take last.

**Cost.** The file's own bound is for a job that may use that host, so `verify` gives it a higher ratio than `job show`.

**Test.** `test_a_pin_that_relays_through_a_drained_member_is_set_aside_until_the_undo` in `tests/control/test_drains.py`.
