# A job that was launched again ran beside its old launch

**Open for a job with no name of its own.** Found by a tester, a model that had written none of the code.

**How it showed.** The old hosts lost only the management network, and the job was launched again with a new id. After the repair both went on, and replaced some 30 checkpoints with other contents.

**Cause.** Nothing related two launches of one job, and a generation that makes steps never asked whether it had been replaced.

**Fix.** A new launch under `run` supersedes a silent one of the same user, job and size, unless the job is `default`. Rank 0 hears of that when it next asks for replacements, and all ranks raise with no rank. While it is cut off, the old launch still steps: only its storage could stop that. See [the design](../who-goes-on.md).

**Cost.** Two separate jobs with one name and size can be mistaken for one, if one starts while the other is silent for 20 s. Each running launch costs the leader one read of its record every 2 s.

**Test.** `test_a_launch_that_was_cut_off_ends_once_it_hears_that_its_job_was_launched_again` and `test_but_not_after_a_pause_or_for_another_job` in `tests/client/simulation/test_who_goes_on.py`. `test_a_job_with_no_name_does_not_run_beside_its_relaunch` is expected to fail.
