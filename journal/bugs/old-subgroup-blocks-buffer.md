# An old subgroup's failed call blocked its buffer for ever

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** After a reform, every call on the buffer failed, since a call in a subgroup had failed on it unseen.

**Cause.** A reform forgot only its own group's failures.

**Fix.** It forgets those of its broken subgroups too.

**Test.** `an_old_subgroups_call_has_failed_unseen` in `tests/client/simulation/test_programs.py`, which also catches the bug when
it is planted again.
