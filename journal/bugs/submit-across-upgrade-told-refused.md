# A submit with groups that waited during the upgrade was told that it had been turned down

Found by a tester, which is a model. `job submit` exited with 1, though the job then got all of its groups.

**Cause.** 0.5.0's receipt names a request by its first group. The migration names it by all of them, so a further try found no such request.

**Fix.** A try with such a receipt is taken for the job's latest request, if 0.5.0 stored that and it has the same hosts and groups.

**Test.** `test_a_further_try_of_a_submit_that_0_5_accepted_gets_its_answer`.
