# A rank that had been left out waited for its whole arrival timeout in a new subgroup

Story 211 of the elastic loop showed it, once other changes had moved its random draws.

**How it showed.** A host was frozen while another's agent crashed, and the rest reformed. It woke, made a subgroup of the old generation, and got no error.

**Cause.** Its parent had ended by a departure, so it took the dead agent for a restart. The ranks that it then waited for were alive, but would never make that subgroup.

**Fix.** A subgroup with no step gives up its resumption once a parent hears that it has been left out.

**Cost.** So does one that the others had made and still meant to use with that rank, if an agent restarts first.

**Test.** `test_a_rank_that_was_left_out_does_not_wait_to_resume_a_subgroup_that_nobody_made` in `tests/client/simulation/test_resuming.py`.
