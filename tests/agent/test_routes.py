"""Tracing which links datagrams take, and keeping them off spared ones, on a simulated clock."""

import asyncio
import random

import pytest

from benchmarks.clusters import leaf_spine
from tests.agent.hashed import HashedFabric, SimulatedLoop
from tests.survey.test_survey import leaves, three_tiers
from timeweave.agent.ecmp import routes, tracer

PORTS = 0, 1, 40, 63  # that are asked about


def simulated(scenario, topology, answers="link", seed=0):
    async def main():
        asyncio.get_running_loop().set_exception_handler(lambda _, it: problems.append(it))
        fabric = HashedFabric(topology, answers)
        try:
            await scenario(fabric)
        finally:
            fabric.close()

    problems = []
    random.seed(seed)  # the agents draw from it
    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(main())
    assert problems == []


def told(fabric):
    """For each way, whether its route is told rightly; None if it is not known."""
    return {
        (lane, port): (route := host.route_of(lane, port)) and route == fabric.way(lane, port)
        for lane, host in fabric.lanes.items()
        for port in PORTS
    }


async def ask(fabric, for_s, never_wrong=False):
    for _ in range(for_s // 5):
        answers = told(fabric)
        assert not (never_wrong and False in answers.values())
        await asyncio.sleep(5)
    return set(told(fabric).values())


async def spare(fabric, links, for_s):
    for _ in range(for_s):
        for host in fabric.hosts:
            host.spare([lane for lane, owner in fabric.lanes.items() if owner is host], links)
        await asyncio.sleep(1)


def uplink(fabric):
    link = fabric.way(next(iter(fabric.lanes)), 0)[1]
    return frozenset([link, link ^ 1])


def used(fabric):
    return set().union(*map(fabric.used_links, fabric.lanes))


def obstacles(fabric):
    return {(each.kind, each.node) for host in fabric.hosts for each in host.obstacles()}


@pytest.mark.parametrize(
    ("topology", "answers"),
    [
        *(
            (leaves(3, 2, 3), kind)
            for kind in ("link", "switch", "link unlisted", "switch unlisted")
        ),
        *((three_tiers(), kind) for kind in ("link", "switch", "link unlisted")),
        (leaves(2, 2, 2, parallel=2), "link"),
        (leaf_spine(2, 2, 2), "link"),
    ],
)
def test_every_way_that_is_asked_about_is_traced(topology, answers):
    async def scenario(fabric):
        assert await ask(fabric, 300) == {True}
        assert obstacles(fabric) == set()
        assert fabric.probes["refused"] < 0.1 * fabric.probes["answered"]

    simulated(scenario, topology, answers)


@pytest.mark.parametrize("seed", range(10))
def test_a_rehash_is_noticed_and_a_spared_cable_is_left_again(seed):
    async def scenario(fabric):
        await spare(fabric, cable := uplink(fabric), 120)
        assert await ask(fabric, 15) == {True} and not used(fabric) & cable
        fabric.seed = 1000
        assert used(fabric) >= cable
        await spare(fabric, cable, 160)
        assert await ask(fabric, 15) == {True} and not used(fabric) & cable

    simulated(scenario, leaves(3, 2), seed=seed)


def test_silent_switches_are_soon_left_alone_and_no_port_is_withheld():
    async def scenario(fabric):
        await spare(fabric, cable := uplink(fabric), 600)
        before = fabric.probes.total()
        await spare(fabric, cable, 600)
        assert fabric.probes.total() - before < len(fabric.hosts) * 600 / 10
        assert not any(fabric.confined.values())

    simulated(scenario, leaves(3, 2), "silent")


def test_a_way_over_a_dead_link_is_not_guessed_and_is_traced_once_it_heals():
    async def scenario(fabric):
        fabric.dead = {6}
        assert await ask(fabric, 180, never_wrong=True) == {True, None}
        unknown = [way for way, is_right in told(fabric).items() if not is_right]
        assert all(6 in {link >> 1 for link in fabric.way(*way)} for way in unknown)
        assert obstacles(fabric) == set()
        fabric.dead = set()
        assert await ask(fabric, 300, never_wrong=True) == {True}

    simulated(scenario, leaves(3, 2))


@pytest.mark.parametrize("topology", [leaves(3, 2, 3), three_tiers()], ids=["leaves", "pods"])
def test_datagrams_leave_a_spared_cable_both_ways_use_all_others_and_come_back(topology):
    async def scenario(fabric):
        cable, every = uplink(fabric), used(fabric)
        await spare(fabric, cable, 60)
        assert used(fabric) == every - cable
        await spare(fabric, frozenset(), int(routes.REMEMBERED_S) + 2)
        assert not any(fabric.confined.values())

    simulated(scenario, topology)


@pytest.mark.parametrize("is_busy", [False, True])
def test_the_frames_of_8_hosts_leave_it_within_10_s(monkeypatch, is_busy):
    async def scenario(fabric):
        await asyncio.sleep(10)
        await spare(fabric, cable := uplink(fabric), 10)
        assert not used(fabric) & cable

    if is_busy:
        monkeypatch.setattr(tracer, "HOST_PROBES_PER_S", tracer.BUSY_HOST_PROBES_PER_S)
    simulated(scenario, leaves(2, 4, 8))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a probe can tell a port's path")
def test_no_probe_crosses_a_spared_cable(monkeypatch):
    def probe(fabric, flow, hops, wait_s, send=HashedFabric._probe):
        crossed.update(fabric.route(flow)[:hops])
        return send(fabric, flow, hops, wait_s)

    async def scenario(fabric):
        await spare(fabric, cable := uplink(fabric), 10)
        assert not crossed & cable

    crossed = set()
    monkeypatch.setattr(HashedFabric, "_probe", probe)
    simulated(scenario, leaves(2, 2, 3))


@pytest.mark.parametrize(
    ("topology", "answers"),
    [(leaves(3, 2), "exit"), (leaves(3, 2, 3), "exit unlisted"), (three_tiers(), "exit")],
)
def test_answers_by_the_outgoing_port_mislead_nobody(topology, answers, caplog):
    async def scenario(fabric):
        assert await ask(fabric, 900, never_wrong=True) == {True}
        assert obstacles(fabric) == set()

    caplog.set_level("INFO")
    simulated(scenario, topology, answers)
    assert "switches have rehashed" not in caplog.messages


def test_switches_that_stop_answering_by_the_incoming_port_are_found_out():
    async def scenario(fabric):
        await ask(fabric, 5)
        fabric.answers = "exit"
        assert await ask(fabric, 300) == {True}

    simulated(scenario, leaves(3, 3))


LEAVES, SPINES = {"L0", "L1", "L2"}, {"S0", "S1"}


@pytest.mark.parametrize(
    ("topology", "behaviour", "kind", "nodes"),
    [
        (leaves(3, 2), {"answers": "silent"}, "silent", SPINES),
        (leaves(3, 2), {"answers": "exit", "silent": {"S1"}}, "silent", {"S1"}),
        (leaves(3, 2), {"hash": "no-ports"}, "no-ports", LEAVES),
        (leaves(3, 2), {"hash": "unsteady"}, "unsteady", LEAVES),
        (leaves(3, 2, parallel=2), {"answers": "exit"}, "parallel", LEAVES | SPINES),
        (leaves(3, 2, parallel=2), {"answers": "switch"}, "parallel", LEAVES | SPINES),
        (three_tiers(), {"hash": "one-seed"}, "one-seed", {"A00", "A01", "A10", "A11"}),
    ],
)
def test_what_hinders_hashing_or_tracing_is_named(topology, behaviour, kind, nodes):
    async def scenario(fabric):
        vars(fabric).update(behaviour)
        await asyncio.sleep(300)
        assert obstacles(fabric) == {(kind, node) for node in nodes}
        if kind == "no-ports":  # no port is sought
            before = fabric.probes.total()
            await spare(fabric, uplink(fabric), 100)
            assert fabric.probes.total() - before < 100 * len(fabric.hosts)
        vars(fabric).update(answers="link", hash="ports", silent=set())
        if kind != "parallel":
            await asyncio.sleep(1200)
            assert obstacles(fabric) == set()

    simulated(scenario, topology)


def test_a_host_whose_timers_are_late_probes_less_until_they_are_not():
    async def scenario(fabric):
        async def probes_in(for_s):
            before = fabric.probes.total()
            await spare(fabric, one_spine, for_s)
            return (fabric.probes.total() - before) / len(fabric.hosts) / for_s

        async def hog():
            while True:
                loop.now_s += 0.07
                await asyncio.sleep(0.001)

        one_spine = frozenset(fabric.table.links_in[fabric.topology.index["spine0"]])
        loop, hogging = asyncio.get_running_loop(), asyncio.create_task(hog())
        await probes_in(10)
        assert 0 < await probes_in(10) < 3
        hogging.cancel()
        await probes_in(8)
        assert await probes_in(5) > 6

    simulated(scenario, leaf_spine(4, 4, 4))


@pytest.mark.parametrize(("hashing", "named"), [("ports", set()), ("no-ports", {"no-ports"})])
def test_unasked_a_host_traces_only_enough_to_learn_how_its_switches_hash(hashing, named):
    async def scenario(fabric):
        fabric.hash = hashing
        await asyncio.sleep(120)
        assert fabric.probes.total() < 1.3 * 120 * len(fabric.hosts)
        assert {kind for kind, _ in obstacles(fabric)} == named

    simulated(scenario, leaf_spine(4, 6, 4))
