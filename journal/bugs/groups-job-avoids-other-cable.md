# A job with groups avoided the wrong cable after a new topology

Found by a tester, which is a model. A parallel cable was removed, and the job's other calls then crossed the one that it avoided.

**Cause.** The job's own limits are stored apart from those of its groups, and only the groups' were given the cable's new name.

**Fix.** Both are, in answers and in requests.

**Test.** `test_the_other_calls_of_a_job_with_groups_avoid_its_cable_in_its_new_place`.
