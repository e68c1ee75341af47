# A failed broadcast in a subgroup was not seen

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** A newcomer's broadcast of the state failed in a subgroup. The parent's reform called it a keeper, and the
ranks' weights differed.

**Cause.** Only the parent's own calls were looked at.

**Fix.** Each call is noted for every ancestor in which the process is a newcomer. See [the rule for
newcomers](newcomer-after-barrier.md).

**Test.** `a_subgroups_broadcast_fails` in `tests/client/simulation/test_programs.py`, which also catches the bug when it is
planted again.
