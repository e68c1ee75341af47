# A spare left while the members looked at their code

Found by a tester, a model that had written none of the code.

**How it showed.** With no fault, a spare exited with 0 after the first run of a job with `restore` and a large data set. A later loss then ended the job.

**Cause.** A process showed that it lived on only after [its look at the code](checkpoint-skips-change-inside-object.md) as a run ended, and stopped before its look as the next began. After 3 s of that, a spare takes the job for ended.

**Fix.** It shows so from before the first look until it asks to enter the next run.

The looks had also stopped the job for 13 s with 60,000 objects, and for 27 s with a transposed array of 512 MiB. They now work out each kind of object once, and hash each array once, in place. The tester's script then showed 1.8 s and 0.5 s.

**Open.** The looks count towards [the 20 s after the first run](spare-quits-between-runs.md).

**Test.** `test_a_spare_stays_while_the_members_are_slow_to_look_at_their_code` in `tests/client/simulation/test_runs.py`, and `test_a_look_works_out_a_kind_of_object_once_and_hashes_an_array_once_in_place` in `tests/client/test_likeness.py`.
