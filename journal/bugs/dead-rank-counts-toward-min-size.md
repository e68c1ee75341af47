# A rank that was killed in a reform counts toward `min_size` for up to 8 s

**No bug.** A tester, which was a model, suspected a loss. A model reproduced the count in the simulator.

A request stands for 8 s, so a rank that came and was then killed can be in the next generation. That is the run in which it dies just after the decision, which no rule can
exclude. No step commits without it, so the next call fails at once, and fewer than `min_size` ranks make no step.

**Test.** `test_a_rank_that_died_in_a_reform_lets_no_fewer_than_min_size_make_a_step` in `tests/client/simulation/test_lost_agent.py`.
