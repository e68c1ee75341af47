# After a rank had finished, a restart failed a first message

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** The error called a live agent dead.

**Cause.** A group that a rank has left resumes no more, so it never learned of the new agent.

**Fix.** A new subgroup of such a group that finds an agent gone resumes on its own. A resumption that fails only since a rank has
gone says so by type, so the others' messages go on.

**Test.** `a_rank_has_finished_before_a_restart` in `tests/client/simulation/test_programs.py`, which also catches the bug when it
is planted again.

**Cost.** That subgroup needs a controller, and hears of a real death after 2.5 s or more.
