# A change after an error of the library's went unseen

Found by a tester, a model that had written none of the code.

**How it showed.** By reading. A run raised `InputError`, and the program changed its state and tried again. An older checkpoint was then accepted.

**Cause.** The arrays were noted only after other exceptions.

**Fix.** They are noted however a run ends.

**Test.** `test_a_change_after_an_error_of_the_librarys_outdates_a_checkpoint_too` in `tests/client/simulation/test_between_runs.py`.
