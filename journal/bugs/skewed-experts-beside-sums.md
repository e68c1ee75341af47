# Skewed expert groups beside reduce-scatters miss the target

A model measured up to 1.4 times the bound in simulation. Between two sites, three steps now took 1.24, 1.81 and 1.36, where the target is 1.3. No link was rated slow in that run.

**Cause.** Not traced.

**Fix.** Open. None was tried.

**Test.** `test_skewed_experts_beside_sums_keep_to_the_target`, which is expected to fail.
