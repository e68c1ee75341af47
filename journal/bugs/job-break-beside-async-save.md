# A `break` beside a background save fails the job

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** All ranks broke at one step while `async_save` ran. Its calls did not match, and there was no checkpoint.

**Cause.** A `break` relabelled the later calls of every thread.

**Fix.** It relabels only those of the thread that has left the loop. The end of the `with` also leaves the groups open until the exit if a thread may still use one.

**Cost.** None.

**Test.** `test_a_break_does_not_relabel_another_threads_call` and `test_the_end_of_the_with_leaves_a_background_save_its_group` in `tests/torch_backend/job/test_effects.py`.
