# Collecting while a damaged schedule was replanned left a store that nobody could lead

Found by a tester, a model that had written none of the code. A bit flipped in a job's schedule on a lone controller. `schedule collect`,
run before the replan ended, deleted that version, and every later term died of the job's dangling record. 0.3.0 was right: the fix for
[a lost file](resubmit-acks-lost-file.md) brought this.

**Cause.** A version counted as in use if a need held it, and a need lets go of one whose file is lost. The job's record still named it.
The automatic trim used the same list.

**Fix.** Every version that a job's record names is in use, whatever its file's state.

**Test.** `test_a_job_keeps_its_damaged_version_until_it_has_another` in `tests/control/test_restarts.py`.

**Cost.** None.
