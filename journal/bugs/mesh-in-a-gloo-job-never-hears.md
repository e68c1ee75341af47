# In a job whose default group is Gloo's, a distant rank never heard of a loss

**Found by** a tester, which is a model. In a 2 x 2 mesh, the rank that shared no group with the dead one had not raised after 60 s.

**Cause.** There each Timeweave group is a launch of its own, and [the alarm](mesh-rank-never-hears.md) served one launch.

**Fix.** All groups under one default group share their alarms, which now hold global ranks. On the wire, a rank outside the launch has an id above all of the launch's own.

**Cost.** Such a process runs the alarms' thread once it has two Timeweave groups.

**Limit.** The search for calls in opposite orders still serves one launch.

**Test.** `test_after_a_loss[so_it_does_under_a_default_group_of_gloo]` in `tests/torch_backend/test_losing.py`.
