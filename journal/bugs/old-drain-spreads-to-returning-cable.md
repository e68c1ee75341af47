# A drain of one cable that 0.3.0 had stored spread to its twin

Found by a tester, a model that had written none of the code. It was a regression of [keeping a stored pair whole](pair-drain-stays-or-returns.md). The twin left and came back closed.

**Cause.** While the twin was away, the stored links looked like the whole pair's.

**Fix.** At the first new topology, stored links that are only some of a pair's become drains of single cables.

**Test.** `test_an_earlier_releases_drain_of_one_cable_spares_its_twin_when_that_returns` in `tests/control/test_operator.py`.
