# A rollback avoided another cable than its version had

Suspected by a tester, a model that had written none of the code, and then shown on a controller.

**Seen.** A version avoided the second of two parallel cables, and its job was submitted again without that. A topology put another cable in that place. After a
rollback the job avoided the new cable, and its replans took the one that it had meant to avoid.

**Cause.** A topology that leaves an avoided cable in doubt is refused only for a job's present workload. An unused version silently kept the old place.

**Fix.** Its record notes the topology whose names it has. No job takes it, and a rollback or a publish of it is refused, until that topology is back.

**Cost.** A plan's record has one more field, `named_on`.

**Test.** `test_a_rollback_is_refused_while_a_cable_that_its_version_avoids_is_in_doubt` and the next, in `tests/control/test_recabling.py`.
