# `run`'s backup copies were taken for the program's own calls

Found by a tester, a model that had written none of the code.

**How it showed.** A host that made each step four times as long was not replaced in 90 s, since it kept the backup of a larger shard. And `why` told a healthy job that it had lost seconds to uneven counts, and chose a copy as its slow step.

**Cause.** The copies are calls with counts, in a subgroup that no agent could tell from the program's.

**Fix.** That subgroup's name says what it is. Its calls count neither as a host's work, nor as uneven, nor as slow steps. They still show slow ports and links.

**Cost.** `why` cannot show a copy's step, even if the copies hold the job up.

**Test.** `test_backups_are_neither_a_hosts_work_nor_the_jobs_slow_steps` in `tests/control/health/test_sick_hosts.py`.
