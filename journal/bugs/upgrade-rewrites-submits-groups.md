# After an upgrade, a printed version stood for a drain's replans

Found by a tester, a model that had written none of the code. On 0.5.0 a job went through a drain and its undo, and was submitted again. After the upgrade, a rollback to that version pinned schedules that were twice as slow.

**Cause.** The migration took each later group's last plan before the answer for the one that it was given. But a group can go back to an earlier plan, and 0.5.0 did not record that.

**Fix.** The version stands for its groups only if each had exactly one plan by then. Otherwise a rollback to it is refused.

**Test.** `test_a_printed_version_stands_for_no_guess_among_a_groups_plans`.

**Cost.** Such a workload must be submitted again.
