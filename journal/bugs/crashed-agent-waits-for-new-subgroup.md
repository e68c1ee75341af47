# Under `run`, a rank whose agent had crashed waited for a subgroup that its peers had left

**Found by.** A model that was fixing other bugs.

**How it showed.** Two random stories hung. The rank waited the whole arrival timeout to resume a new subgroup, and never rejoined.

**Cause.** The fix for [a shrink after a restart](shrink-after-a-restart-or-without-a-controller.md) resumes a subgroup whose parent has failed. Under `run`, that failure ends the subgroup too.

**Fix.** That rule does not apply under `run`. Plain groups were not checked for the same wait.

**Test.** Seeds 107 and 158 of `test_a_random_story_keeps_the_states_equal`.
