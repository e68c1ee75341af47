# Calls that only share a port fail as too slow (partly fixed)

Found by a tester, a model that had written none of the code. Thirty ranks each sent 9 MB to one, whose port needed 45 s for it. With no fault, all failed after 25 s. So did an all-gather in
each of 32 subgroups. 0.3.0 has it too.

**Cause.** A step's limit came from its time alone on the links.

**Fix.** That time is multiplied by the most long steps that any of its hosts sends in at once. `test_calls_that_share_a_port_have_its_time_between_them` in `tests/simulation/test_healing.py` shows it.

**Open.** The messages still fail on real agents, probably since their common host only receives. Groups that share only a link between switches are not counted either.
`test_calls_whose_common_host_only_receives_have_its_time_between_them` in `tests/simulation/test_crawling_ports.py` is expected to fail.
