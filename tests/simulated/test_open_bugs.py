"""Steps that miss the targets of docs/benchmarks.md, and links that are rated wrongly.

Each test tries several seeds, and ends at the first that fails.
"""

from dataclasses import replace
from functools import partial
from itertools import count
from pathlib import Path

from benchmarks import clusters, switches
from benchmarks.simulated import Scene, ranks, simulate
from tests.open_bugs import still_open
from tests.simulated import test_long_links, test_training_mix
from tests.simulation.job import require
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.topology_file import load_topology
from timeweave.model.workload import Workload

WORST = 1.3  # times the bound
ADAPTED = 1 + 2 + switches.ADAPTING_STEPS  # the first such step, after a fault in step 2


def runs(scene, may_fail=False):
    """A clock that ticks as it is read stands in for the agents' processor time."""
    for seed in range(1, 13):
        result = simulate(replace(scene, seed=seed, processor_clock=count(0, 50e-6).__next__))
        assert result.ok or may_fail
        yield result.steps


def require_within(most, steps):
    ratios = [round(step.ratio, 2) for step in steps]
    require(max(ratios) <= most, f"steps took {ratios} times the bound")


def beside_a_slow_uplink(**options):
    topology = switches.fabric(0)
    job = clusters.whole_cluster(topology, "all-to-all", switches.PAIR_BYTES * len(topology.hosts))
    return Scene(job, 14, switches.slow_uplink(topology, 2), slowdown=1000, gap_s=0.05, **options)


@still_open("no new connection moves a pair's frames off the slow uplink", "times the bound")
def test_steps_settle_beside_a_slow_uplink_where_switches_ignore_ports():
    for steps in runs(beside_a_slow_uplink(ignores_ports=True)):
        require_within(WORST, steps[ADAPTED:])


def test_steps_settle_beside_a_slow_uplink_with_no_route_known():
    for steps in runs(beside_a_slow_uplink(silent_switches=True)):
        require_within(WORST, steps[ADAPTED:])


@still_open("its connections start with small windows", "times the bound")
def test_a_first_step_across_two_sites_takes_at_most_twice_the_bound():
    for steps in runs(test_long_links.scene(0.024, steps=1, warm_up_steps=0, connects=True)):
        require_within(2, steps)


@still_open("with few frames in a step, the coordinator's estimate is far off", "^it was rated at")
def test_an_uplink_at_a_tenth_between_two_leaves_is_rated_so():
    hosts, leaves = tuple(Host(f"h{n}") for n in range(4)), ["leaf0", "leaf1"]
    links = [Link(host.name, leaves[n // 2], 100, 2) for n, host in enumerate(hosts)]
    links += [Link(leaf, "spine", 100, 3) for leaf in leaves]
    topology = Topology(hosts, tuple(links), tuple(map(Switch, [*leaves, "spine"])))
    fault = Fault("degrade-link", 1, factor=0.1, tail="leaf1", head="spine", expect="complete")
    job = clusters.whole_cluster(topology, "all-to-all", 1 << 19)
    for steps in runs(Scene(job, 6, [fault], slowdown=3000)):
        rated = {factor for step in steps for factor in step.reported.values()}
        require(rated and all(0.05 < each < 0.2 for each in rated), f"it was rated at {rated}")


def small_calls_beside_a_slow_host(slowdown):
    """Six hosts exchange 64 KiB a pair, and both ports of one fall to a tenth."""
    topology = load_topology(Path(__file__).parents[2] / "examples/small/topology.yaml")
    hosts = tuple(topology.index[f"r{rack}s{server}"] for rack in range(3) for server in range(2))
    job = Workload(topology, "all-to-all", hosts, (1,) * len(hosts), 384 << 10)
    fault = Fault("slow-host", 20, host="r1s0", factor=0.1, expect="complete")
    return runs(Scene(job, 120, [fault], slowdown=slowdown, gap_s=0.015))


@still_open("a step's first frames meet no queue, and short ones look quick", "were rated")
def test_a_slow_hosts_ports_stay_rated_slow_under_small_calls():
    for steps in small_calls_beside_a_slow_host(100):
        for step in steps[-40:]:
            slow = {link for link, factor in step.reported.items() if factor < 0.5}
            require(
                slow == set(step.true), f"in step {step.step}, links were rated {step.reported}"
            )


@still_open("answers wait in the slow port's queue, which is taken for silence", "called dead")
def test_a_slow_hosts_cables_are_not_called_dead_under_small_calls():
    for steps in small_calls_beside_a_slow_host(1000):
        dead = {link for step in steps for link, factor in step.reported.items() if not factor}
        require(not dead, f"{sorted(dead)} were called dead")


def test_agents_that_are_short_of_processor_time_get_no_healthy_link_rated_slow():
    topology = clusters.hashed(clusters.leaf_spine(racks=4, servers=2, spines=2))
    job = clusters.whole_cluster(topology, "all-to-all", 4 << 20)
    for steps in runs(Scene(job, 4, slowdown=100, processor_factor=20)):
        for step in steps:
            require(not step.reported, f"rated slow: {step.reported}")


def require_first_call(processor_factor):
    job = clusters.whole_cluster(clusters.leaf_spine(4, 8, 2, ranks=1), "all-to-all", 2048)
    scene = Scene(job, 1, slowdown=100, processor_factor=processor_factor)
    for steps in runs(scene, may_fail=True):
        assert not any(step.wrong_bytes for step in steps)
        require(not steps[0].error, f"the call failed: {steps[0].error}")


def test_a_first_call_finishes_though_its_agents_are_short_of_processor_time(monkeypatch):
    """At the default timeout. With the simulator's ample one, this call finishes."""
    monkeypatch.setattr("benchmarks.simulated.run.AMPLE_S", 30.0)
    require_first_call(processor_factor=25)


def test_a_short_limit_on_silence_spares_hosts_that_are_only_busy(monkeypatch):
    """With the default limit, this call finishes."""
    monkeypatch.setattr(ranks, "Membership", partial(ranks.Membership, silence_s=2))
    require_first_call(processor_factor=20)


@still_open("some steps are far slower than the rest", "times the bound")
def test_skewed_experts_beside_sums_keep_to_the_target(tmp_path):
    for steps in runs(test_training_mix.scene(tmp_path)):
        require_within(WORST, steps[1:])
