# A restart beside a pause of the root failed a step, once

A model saw it on hosts that were short of processor time. Its times are not on record.

**No test** of its own, since there is no run to repeat. It may be the bug of `test_a_pause_of_the_restarted_host_as_a_long_restart_ends_costs_no_error`.

**Expected** under [one deadline](../one-deadline.md), and not mended: the error comes inside the call's deadline, and its test now asserts that.
