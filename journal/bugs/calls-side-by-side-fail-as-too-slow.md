# Calls that only share a port fail as too slow (partly fixed)

Found by a tester, a model that had written none of the code. Thirty ranks each sent 9 MB to one, whose port needed 45 s for it. With no fault, all failed after 25 s. So did an all-gather in
each of 32 subgroups. 0.3.0 has it too.

**Cause.** A step's limit came from its time alone on the links.

**Fix.** That time is multiplied by the most long steps that any of its hosts sends in at once. `test_calls_that_share_a_port_have_its_time_between_them` in `tests/simulation/test_healing.py` shows it.

**Second fix.** The messages still failed, since their common host only receives, and a step in which a host sends little is brief there. Such a step now counts if it brings that host much.
For a link between switches, the limit follows the share that the coordinator advises. `test_calls_whose_common_host_only_receives_have_its_time_between_them` in
`tests/simulation/test_crawling_ports.py` shows the first. No test showed a gain from the second, and it could lift the limit of a step whose link had merely slowed, so it was taken out again.
With it, a reporters' script of a port at 2% and a restart once gave no error in 90 s, on a machine with several times more load than cores. That had [another cause](late-rerun-is-spared.md).

**Open.** Forty jobs that share only a trunk of 1 MB/s, and start together, still fail: 36 of them got no data through a queue of 1 MiB for 24 s, and with an endless queue all failed for its length.
The cause has not been traced. Started one after another, they pass, with or without the fix. `test_steps_that_share_only_a_trunk_have_its_time_between_them` in
`tests/simulation/test_shared_links.py` is expected to fail.
