# A host with an avoided port and a cut one was admitted again and again

Found by a tester, a model that had written none of the code.

**How it showed.** Each admission cost the job two failed steps of 24 s, and then it worked for a few seconds.

**Cause.** A reform's test of contact uses any link, also those that the job avoids.

**Fix.** In part. A rank that a slow step leaves out just after its readmission rests for 4 minutes, while the job makes steps without it. So a host that heals can return that much later. The test still ignores `avoid_links`, and a reform for another reason admits the host too. Two tries that counted relapses in memory changed nothing on real processes, since a meeting is dropped while nobody waits.

**Test.** `test_so_is_one_that_keeps_failing_the_steps_of_a_job_that_can_do_without_it`. `test_a_reform_finds_that_a_hosts_only_live_port_is_avoided` is expected to fail.
A fix needs the job's avoided links in the reform's question, and a search for ways of its own, since all jobs share the present one.
