# A launch that reused a finished launch's id exited with 0

Found by a tester, a model that had written none of the code.

**How it showed.** With spares, it made no step and looked like a success.

**Cause.** Every process of a launch with spares was told of the end as a spare is.

**Fix.** A new process that was launched just as a member that finished the run raises a plain `JobEnded`. A design review suggested that for every late process, but then a lost host that reboots after the job's end would fail a job that had succeeded.

**Cost.** None.

**Test.** `test_the_ranks_of_a_launch_that_reuses_a_finished_ones_id_do_not_exit_with_0` and `test_but_a_host_that_was_replaced_and_comes_back_after_the_end_does` in `tests/client/simulation/test_who_goes_on.py`.
