# A rollback dropped every group of a job but the first

Found by a tester, a model that had written none of the code. `schedule collect` then deleted their versions, and `topology apply` could drop their hosts. Publishing one group's schedule did the same.

**Cause.** A job's record named one plan, one pin and one previous version.

**Fix.** It names a plan for every group, and the same for its previous answer. Each submit's answer is kept under the version that it printed. A rollback pins all of those plans, or is refused.
A single schedule replaces the one group with its collective, hosts and ranks.

**A fault of the fix.** 400 pins on 2,048 hosts take four minutes to verify on a new topology, and each held its group to the old wiring until then.
A pin that has waited for 10 s is now set aside until its turn.

**What a second tester, a model too, found in it.** Publishing the first group's file overwrote that version's list of groups, as did a submit with the same first group.
A pin now leaves the list, and a rollback to a version that two workloads share is refused. After an upgrade, a rollback is refused if its version may have had groups:
the job has some, or [its plans suggest so](upgraded-group-versions-trimmed.md). Any other first group, of a job that had none at the upgrade, is taken for a plain job.

**Cost.** A schedule for other hosts than the job's is refused, where it used to reshape the job. 0.5.0 did not store a job's earlier groups, so `rollback JOB` across the upgrade is refused for such a job.

**Test.** `test_a_rollback_returns_every_group`, and the five after it, in `tests/control/test_whole_jobs.py`.
