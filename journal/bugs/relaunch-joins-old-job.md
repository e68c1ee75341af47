# A launch joined the job of an ended launch of its name

Found by a tester, which is a model. It ran on more hosts, and crossed a cable that its own job avoided.

**Cause.** The leader kept a launch's first hosts and ranks under its name alone.

**Fix.** It keeps them under the name and the random value that each start draws.

**Test.** `test_a_launch_does_not_inherit_the_job_of_an_earlier_one_of_its_name`.
