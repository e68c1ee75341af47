# A crash could leave half of a `topology apply`

A tester, which is a model, read this in the code. A change of over 1,024 records or 1 MiB took several commits. A crash between them could leave the new topology with the cables' old names.

**Cause.** The commits were only ordered so that no pointer dangled.

**Fix.** Such a change is first stored whole, as a log, and the next leader finishes it. That covers collecting and a large job's answer too.

**Cost.** Those changes are written twice. One that fits a commit is written as before.

**Test.** `test_a_change_of_any_size_is_stored_whole_or_not_at_all` in `tests/control/test_upkeep.py`.
