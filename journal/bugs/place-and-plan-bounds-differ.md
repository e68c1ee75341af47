# `place` printed a far lower bound for groups than `plan`

A lead from a tester, a model that had written none of the code. Random jobs showed it only with a dispatch, at down to 0.37 of `plan`'s bound.

**Cause.** A dispatch's tokens can bind either direction of the tightest cut. `plan` tried both, and `place` one, so it also compared placements by too weak a bound.

**Fix.** Both start from the same proof.

**Limit.** Each goes on to try its own prices. In 2 of those 200 random cases `place` now proves 1.25 times as much. Both bounds are true.

**Test.** `test_place_and_plan_have_one_bound_for_a_dispatch`.
