# A rank that closed in order was taken for dead if the leader died just then

A tester, which was a model, showed it on real processes. A receive from any rank failed after 24 s, and blamed a rank that had closed its subgroup and exited.

**Cause.** The leader answered the agent's word of the close at once, and stored it a second later. The agent took the answer for a receipt. Writing the test showed a second
way: an agent that stopped in order within half a second of the close had not yet sent the word at all.

**Fix.** The answer lists what is not yet stored, and the agent repeats that. An agent that stops leaves its list to the next. A write that a deposed leader loses no longer counts as done.

**Cost.** Two or three more small requests from each host as a launch ends.

**Test.** `test_nor_is_one_whose_leader_dies_as_it_closes` in `tests/client/test_farewells.py`. Its first form passed without the fix, since a killed simulated leader still finished its write.
