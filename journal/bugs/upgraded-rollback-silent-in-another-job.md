# After an upgrade, a rollback in another job did not say that it may lack groups, and the advice spoilt the version

Found by a tester, which is a model, in [the fix for such rollbacks](upgraded-rollback-claims-whole-job.md).

**Causes.** Only the job's own record of the version was asked whether 0.5.0 had listed its groups. And a rollback noted the one known group as all that the version stood for, so the same workload then seemed a different submit.

**Fix.** Any job's record counts, unless this job has had the version. It still replaces only one call there, so no group is dropped. A record with no list of groups makes no later submit ambiguous.

**Test.** `test_it_says_so_in_another_job_too_and_its_advice_spoils_no_version`.
