# A close just as an agent restarted failed the other ranks' messages

Found by a tester, a model that had written none of the code. They waited 22 s for the rank to come back, and then all of their messages failed.

**Cause.** The restart's verdict overtook the rank's farewell. The rank had hung up, so it never heard that the group would resume.

**Fix.** Every close already tells the controllers that the rank has no more messages, for the sake of its routes. The group's own resumption now reads that word too, and ends as after any exit.

**Test.** `test_a_rank_may_close_just_as_its_agent_restarts` in `tests/client/simulation/test_resuming.py`.
