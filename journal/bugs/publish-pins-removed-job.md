# `schedule publish` pinned a removed job

Found by a tester, a model that had written none of the code. With no `--job`, it brought back the job that the file was first published for.

**Cause.** A known version's job came before the job on its hosts.

**Fix.** That job only breaks a tie, or stands in where no job is on those hosts and it still exists.

**Test.** `test_an_upload_goes_to_the_job_on_its_hosts_and_not_to_a_removed_one` in `tests/control/test_operator.py`.
