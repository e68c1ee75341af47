# After an upgrade, a rollback passed one group off as the whole job

Found by a tester, which is a model. Under 0.5.0 a job was an all-to-all, then two groups of which that was the second, and then something else. The rollback returned the first group, and said nothing.

**Cause.** [The guess](old-first-group-taken-for-job.md) takes a plan that an earlier submit explains for no group's. These are also the records of three plain submits, so no guess is right for both.

**Fix, in part.** No version that 0.5.0 replaced passes for a whole job. A rollback to one is refused if the records suggest groups. Otherwise it returns what is known, and its answer says that it may lack groups,
in words and in `may_lack_groups`. It exits with 0, since for a plain job it is whole.

**Left.** The other groups are not returned, and are planned when they are first called. `test_nor_is_one_whose_other_group_was_also_submitted_alone` is expected to fail.

**Given up, on real records.** A controller of 0.5.0 was given an all-gather, an all-to-all and a third workload. In another run the second submit had two groups: that all-to-all and the all-gather.
Every row of the two stores was compared. Only dates and random tokens differed, and the dates were in the same order. So no upgrade can return the groups in one and the plain job in the other.

**Test.** `test_a_version_whose_groups_were_not_listed_is_neither_refused_nor_called_whole` and the next.

**Closed.** With [revisions](../revisions.md) such a rollback is refused with the cause: `test_only_the_release_says_whether_an_earlier_version_was_a_whole_job`.
