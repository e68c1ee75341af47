# Half of the steps of a `run` job had the label `call="the"`

**Found by.** A model tester.

**How it showed.** In `job_step_seconds`.

**Cause.** The label is the first word of the call's title, which was "the commit of a step of run()".

**Fix.** The article is dropped, so the label is `commit`.

**Test.** `test_a_job_that_goes_on_without_a_rank_says_so_and_its_metrics_name_its_calls`.
