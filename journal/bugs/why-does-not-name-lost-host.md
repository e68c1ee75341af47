# `why` did not say that a job had lost a rank

**Found by.** A model tester.

**How it showed.** A job went on with three of four hosts. `launches` said which rank it lacked, and `why` did not.

**Cause.** `why` named missing ranks only for a job that stood still.

**Fix.** It has a line for the ranks that a running launch goes on without. It still keeps no history of a loss that a spare has made good.

**Test.** `test_a_job_that_goes_on_without_a_rank_says_so_and_its_metrics_name_its_calls`.
