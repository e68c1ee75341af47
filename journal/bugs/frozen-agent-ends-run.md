# A frozen agent ended `run` on its ranks

Found by a tester, a model that had written none of the code.

**How it showed.** They raised `NoAgent` 51 s into a pause of 60 s.

**Cause.** The final refusal of a sign of life was kept as the answer to the request to join.

**Fix.** It is no longer kept.

**Test.** `test_a_rank_whose_agent_is_frozen_for_a_minute_joins_again` in `tests/client/simulation/test_custody.py`.
