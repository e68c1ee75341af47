# A submit was answered with the last topology's schedule

Found by a tester, a model that had written none of the code. Just after `topology apply` had capped the links, a submit got the old schedule, at seven times the cap. 0.3.0 has it.

**Cause.** Any solve that ends after a submit lets the job's plan answer it. A second look that had begun on the old topology, and kept the plan, counted too.

**Fix.** Whatever the solve, the plan must have been verified on the present topology.

**Test.** `test_a_solve_answers_a_submit_only_with_a_plan_for_the_present_topology` in `tests/control/test_queue.py`.
