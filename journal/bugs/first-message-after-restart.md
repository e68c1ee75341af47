# After any restart, new subgroups needed a controller

A tester, which was a model that had written none of the code, found it on 0.3.0.

**How it showed.** Long after an agent's restart, a first message failed in 22 s because no controller was running.

**Cause.** Subgroups were derived from the parent's first agents, so that ranks on either side of a restart agreed. Each then had
to resume.

**Fix.** Ranks tell a resumption which subgroups they have made and not used (`client/subgroups/offspring.py`). Only those keep the old
agents.

**Test.** `subgroups_are_made_after_a_restart_with_no_controller` in `tests/client/simulation/test_programs.py`, which also
catches the bug when it is planted again. `ranks_make_a_subgroup_on_either_side_of_a_restart` catches the plain use of the new
agents.

**Weighed, not built.** Early ranks could derive the subgroup again, but one that holds a result cannot know that it never
committed. Memberships with no agents in them would hide a crash for 20 s. **Cost.** `subgroup()` during a resumption waits until
the controller has heard of it, for about a second. Past 4,096 unused subgroups the old way applies.
