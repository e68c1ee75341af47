"""Beside their leaves and spines, the hosts have a second network of a hundredth of the rate."""

from tests.simulation.job import require
from tests.simulation.test_promises import finish, start
from timeweave.model.topology import Host, Link, Switch, Topology

NAMES = [f"h{number}" for number in range(4)]
UPLINKS = [Link(leaf, spine, 100.0, 2.0) for leaf in ("s0", "s1") for spine in ("p0", "p1")]
PORTS = [Link(name, f"s{number // 2}", 100.0, 2.0) for number, name in enumerate(NAMES)]


def longest_step_after_a_cut(second_network):
    thin = [Link(name, "second", 1.0, 2.0) for name in NAMES if second_network]
    switches = map(Switch, ["s0", "s1", "p0", "p1"] + ["second"] * second_network)
    topology = Topology(tuple(map(Host, NAMES)), (*UPLINKS, *PORTS, *thin), tuple(switches))
    job = start(topology.slowed(4000), "all-to-all", 1 << 18, 2)
    job.network.run(60, lambda: 1 in job.steps)
    job.network.factor[0] = job.network.factor[1] = 0
    require(not any(finish(job)), "a cut with a way round it failed a step")
    return job.steps[1].duration_s


def test_without_it_a_cut_uplink_costs_little():
    assert longest_step_after_a_cut(second_network=False) < 6


def test_a_cut_uplinks_frames_do_not_crawl_over_a_thin_second_network():
    require(longest_step_after_a_cut(second_network=True) < 6, "the step crawled")
