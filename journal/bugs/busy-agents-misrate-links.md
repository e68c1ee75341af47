# Agents that are short of processor time get healthy links rated slow

Models saw it on overloaded testbeds. The simulator shows it on 6 of 12 seeds, if it charges agents for their time: healthy links fell as low as 22%.

**Cause.** Probably an agent's delay passes for a queue. That was not traced.

**Fix.** Open. None was tried.

**Test.** `test_agents_that_are_short_of_processor_time_get_no_healthy_link_rated_slow`, which is expected to fail.
