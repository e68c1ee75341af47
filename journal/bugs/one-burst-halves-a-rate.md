# One burst halves a slow uplink's rate

Found by a simulated test, once one more byte in a datagram had changed its course. An uplink at 25% was rightly measured, then rated at 13%, and planned for at 18%.

**Cause.** A link that gets few frames is rated by the quickest of each dozen. One dozen were all late, probably from a queue elsewhere, and a rate that is too low rises only slowly.

**Fix.** A fall well below the cable's other direction needs two such dozens in a row (`Links._refine_minor`).

**Test.** `test_a_bad_uplink_is_left_in_the_step_then_measured_and_planned_for` in `tests/simulation/test_repair.py`.

**A changed test.** In that file, `test_a_slow_port_is_told_from_its_uplinks` allows 0.05 ± 0.01, and refused 0.04 through rounding in floating point. It now compares thousandths, with the same
limits. That estimate is still a fifth too low, and nothing later in the run corrects it.
