# A job whose members all restarted ended, if a spare had held a rank

Found by a tester, a model that had written none of the code.

**How it showed.** A spare had taken a rank. All members were then killed and started again, and no generation formed, though a checkpoint was there. In a job of one host that had been drained, one kill was enough.

**Cause.** With no member left, every rank had to be claimed by a process of that number. A restarted spare asks as a spare again.

**Fix.** If that fails, a new process on a member's host, which was launched as that member was, stands for the ranks that it held.

**Test.** `test_a_job_goes_on_if_all_members_restart_after_a_spare_has_taken_a_rank` in `tests/client/simulation/test_idle_spares.py`.
