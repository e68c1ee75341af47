# Restarted spares started their launch again beside its members

Found by a tester, a model that had written none of the code.

**How it showed.** Both first hosts of a job had crashed and come back as spares. They went back from step 393 to a checkpoint of step 20 during a member's short pause. They formed a second copy of the launch after a restore, and revived a job that had failed.

**Cause.** They had been launched as all of the job's ranks and had never been admitted, so they looked like a relaunch.

**Fix.** A process remembers that it has waited beside members that made steps, and then counts as idle. See [the design](../who-goes-on.md).

**Cost.** Such spares no longer go on alone from a checkpoint.

**Test.** `test_restarted_spares_do_not_start_the_job_again_beside_a_paused_member` and `test_nor_once_the_controllers_have_lost_the_launch` and `test_nor_after_all_ranks_have_left_by_an_error` in `tests/client/simulation/test_who_goes_on.py`.
