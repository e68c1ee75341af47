# A rollback to a submit's version pinned a drain's replans

Found by a tester, a model that had written none of the code. A drain had replanned every group but the first, so the job still showed the version that its submit had printed. A rollback to that version succeeded, and pinned the replans.

**Cause.** If the version was the job's present one, the rollback took the job's present plans in place of the stored list.

**Fix.** A stored list says whether a request was answered with it. Such a list always wins, and only another submit changes it.
A file that was published for the first group alone no longer stands for the other groups of that time.

**Cost.** A rollback to the job's present version pins what the submit gave, even a fallback that has since been replaced.

**Tests.** `test_a_printed_version_does_not_come_to_stand_for_replans` and `test_a_file_for_the_first_group_stands_for_no_other` in `tests/control/test_printed_versions.py`.
