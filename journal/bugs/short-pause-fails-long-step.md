# A short pause over a step's 29th second failed it

Found by a tester, a model that had written none of the code. The step was far inside its limit. 0.3.0 was right.

**Cause.** The rule for [a slowed step that loses a host](slowed-step-loses-host.md) took 4 s of silence there for a loss, in any step that had
taken four times its plan. An earlier pause counted as slowness too.

**Fix.** A step's rate leaves out its longest pause (`agree/trickle.py`). The short silence fails only a step that is set to end within 8 s of its limit.

**Costs.** A slowed step with more room that loses a host is reported 20 s after that loss.

**Tests.** `test_a_short_pause_over_the_29th_second_costs_a_slowed_step_only_time` and `test_so_does_a_second_pause_in_a_long_step` in
`tests/simulation/test_healing.py`.
