"""Learning which source ports take which route, on a simulated clock and then on real sockets."""

import asyncio
import random
import socket

import pytest

from benchmarks.clusters import leaf_spine
from benchmarks.learning import HashedFabric, SimulatedLoop, far_routes
from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.survey.test_survey import leaves, three_tiers
from timeweave.agent.ecmp import messages, sparing, tracer
from timeweave.agent.ecmp.race import Race
from timeweave.agent.ecmp.strands import Strands
from timeweave.model.addresses import reverse
from timeweave.remote.locations import Flow


def simulated(scenario, topology, folder, answers="link", seed=0):
    async def main():
        fabric = HashedFabric(topology, folder, answers)
        routes = far_routes(fabric)
        for route in routes:
            list(fabric.flows(route))
        try:
            await scenario(fabric, routes)
        finally:
            fabric.close()

    random.seed(seed)  # the agents draw from it
    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(main())


def astray(fabric, routes):
    """The routes that lack exactly one port, which takes them both ways."""

    def trips(route):
        for flow in fabric.flows(route):
            yield fabric.route(flow), fabric.route(Flow(*flow[2:], *flow[:2]))

    return [route for route in routes if list(trips(route)) != [(route, reverse(route))]]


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
def test_every_route_gets_a_port_that_takes_it_both_ways(topology, answers, tmp_path):
    async def scenario(fabric, routes):
        await asyncio.sleep(900)
        assert astray(fabric, routes) == []
        assert obstacles(fabric) == set()
        assert fabric.probes["refused"] < 0.1 * fabric.probes["answered"]

    simulated(scenario, topology, tmp_path, answers)


@pytest.mark.parametrize("seed", range(10))
def test_a_rehash_is_noticed_and_the_ports_are_learned_again(tmp_path, seed):
    async def scenario(fabric, routes):
        await asyncio.sleep(120)
        fabric.seed = 1000
        assert len(astray(fabric, routes)) > len(routes) / 2
        await asyncio.sleep(180)
        assert astray(fabric, routes) == []

    simulated(scenario, leaves(3, 2), tmp_path, seed=seed)


def test_a_restarted_agent_has_its_ports_at_once_and_a_damaged_book_is_only_empty(tmp_path):
    async def scenario(fabric, routes):
        await asyncio.sleep(120)
        fabric.close()
        (tmp_path / "0").write_bytes((tmp_path / "0").read_bytes()[:-9])
        fabric.hosts = [fabric.start(host) for host in range(len(fabric.hosts))]
        assert {fabric.table.tail[route[0]] for route in astray(fabric, routes)} == {0}
        await asyncio.sleep(120)
        assert astray(fabric, routes) == []

    simulated(scenario, leaves(3, 2), tmp_path)


def test_silent_switches_are_soon_left_alone_and_no_lane_is_withheld(tmp_path):
    async def scenario(fabric, routes):
        await asyncio.sleep(600)
        before = fabric.probes.total()
        await asyncio.sleep(600)
        assert fabric.probes.total() - before < len(fabric.hosts) * 600 / 10
        for route in routes:
            steering = fabric.hosts[fabric.table.tail[route[0]]]
            assert steering.ports(fabric.locations.ends(route), 0, 0) == []

    simulated(scenario, leaves(3, 2), tmp_path, "silent")


def test_a_route_over_a_dead_link_is_not_dialled_blind_and_is_learned_once_it_heals(tmp_path):
    async def scenario(fabric, routes):
        fabric.dead = {6}
        across = [route for route in routes if 6 in {link >> 1 for link in route}]
        await asyncio.sleep(180)
        assert astray(fabric, routes) == across
        for route in across:
            steering, ends = fabric.hosts[fabric.table.tail[route[0]]], fabric.locations.ends(route)
            assert steering.ports(ends, fabric.table.route_class(route), 0) != []
            assert {fabric.route(flow) for flow in fabric.flows(route)} <= {route}
        assert obstacles(fabric) == set()
        fabric.dead = set()
        await asyncio.sleep(300)
        assert astray(fabric, routes) == []

    simulated(scenario, leaves(3, 2), tmp_path)


def test_strands_leave_a_spared_cable_both_ways(tmp_path, monkeypatch):
    async def scenario(fabric, routes):
        async def swap(lane, flow):
            strands.ports[lane] = flow.source_port

        def crossing():
            flows = [Flow(ends[0], port, *ends[1:]) for port in strands.ports.values()]
            flows += [Flow(*flow[2:], *flow[:2]) for flow in flows]
            return {link for flow in flows for link in fabric.route(flow)} & cable

        strands, ends = Strands(), fabric.locations.ends(route := routes[0])
        strands.ports = {bytes([number]): 40_000 + number for number in range(16)}
        strands.handles, cable = dict(strands.ports), frozenset([route[1], route[1] ^ 1])
        monkeypatch.setattr(sparing, "unpack_lane", lambda _: ends)
        mover = sparing.Sparing(fabric.hosts[fabric.table.tail[route[0]]], strands, None, None)
        mover._swap = swap
        assert crossing() == cable
        for _ in range(60):
            mover.spare(cable)
            await asyncio.sleep(1)
        mover.close()
        assert not crossing()

    simulated(scenario, leaves(2, 2, 3), tmp_path)


def test_on_a_busy_host_frames_leave_it_before_other_probes_go(tmp_path, monkeypatch):
    async def scenario(fabric, routes):
        async def swap(lane, flow):
            strands.ports[lane] = flow.source_port

        strands, ends = Strands(), fabric.locations.ends(route := routes[0])
        strands.ports = {bytes([number]): 40_000 + number for number in range(16)}
        strands.handles, cable = dict(strands.ports), frozenset([route[1], route[1] ^ 1])
        monkeypatch.setattr(sparing, "unpack_lane", lambda _: ends)
        mover = sparing.Sparing(fabric.hosts[fabric.table.tail[route[0]]], strands, None, None)
        mover._swap = swap
        await asyncio.sleep(10)
        mover.spare(cable)
        await asyncio.sleep(12)
        mover.close()
        assert all(map(mover._frames_are_clear, strands.ports))

    monkeypatch.setattr(tracer, "HOST_PROBES_PER_S", tracer.BUSY_HOST_PROBES_PER_S)
    simulated(scenario, leaves(2, 2, 8), tmp_path)


TWO_PROBES = still_open("each connection needs a probe, and it sends two a second", "still cross")


@pytest.mark.parametrize("is_busy", [False, pytest.param(True, marks=TWO_PROBES)])
def test_the_frames_of_56_connections_leave_it_within_10_s(tmp_path, monkeypatch, is_busy):
    """One of 8 hosts has that many."""

    async def scenario(fabric, routes):
        async def swap(lane, flow):
            strands.ports[lane] = flow.source_port

        strands, ends = Strands(), fabric.locations.ends(route := routes[0])
        strands.ports = {bytes([number]): 40_000 + number for number in range(56)}
        strands.handles, cable = dict(strands.ports), frozenset([route[1], route[1] ^ 1])
        monkeypatch.setattr(sparing, "unpack_lane", lambda _: ends)
        mover = sparing.Sparing(fabric.hosts[fabric.table.tail[route[0]]], strands, None, None)
        mover._swap = swap
        await asyncio.sleep(10)
        for _ in range(40):
            flows = (Flow(ends[0], port, *ends[1:]) for port in strands.ports.values())
            crossing.append(sum(not cable.isdisjoint(fabric.route(flow)) for flow in flows))
            mover.spare(cable)
            await asyncio.sleep(1)
        mover.close()

    crossing = []  # in each second
    if is_busy:
        monkeypatch.setattr(tracer, "HOST_PROBES_PER_S", tracer.BUSY_HOST_PROBES_PER_S)
    simulated(scenario, leaves(2, 2, 8), tmp_path)
    assert crossing[0] and not crossing[-1]
    require(not crossing[10], f"after 10 s, {crossing[10]} still cross the cable")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a probe can tell a port's path")
def test_no_probe_crosses_a_spared_cable(tmp_path, monkeypatch):
    def probe(fabric, flow, hops, wait_s, send=HashedFabric._probe):
        crossed.update(fabric.route(flow)[:hops])
        return send(fabric, flow, hops, wait_s)

    async def scenario(fabric, routes):
        cable = frozenset([routes[0][1], routes[0][1] ^ 1])
        for host in fabric.hosts:
            sparing.Sparing(host, Strands(), None, None).spare(cable)
        await asyncio.sleep(10)
        assert not crossed & cable

    crossed = set()
    monkeypatch.setattr(HashedFabric, "_probe", probe)
    simulated(scenario, leaves(2, 2, 3), tmp_path)


def test_no_message_harms_an_agent(tmp_path):
    async def scenario(fabric, routes):
        asyncio.get_running_loop().set_exception_handler(
            lambda _, problem: problems.append(problem)
        )
        wiring, ends = fabric.topology.wiring, fabric.locations.ends(routes[0])
        places = [ends, (ends[1], ends[0], -1), ("x", "", 1 << 40), (ends[0], ends[0], 1)]
        for steering in fabric.hosts:
            for where in places:
                for number in (-1, 1, 1 << 40):
                    for message in (
                        messages.Question(wiring, where, number, number, number, number),
                        messages.Answer(wiring, where, number, number, number),
                        messages.Rehashed(wiring, where),
                        messages.Again(wiring, where),
                        messages.WhichWay(wiring, where, number, number, number, number),
                        messages.WayBack(wiring, where, number, (number,)),
                    ):
                        sealed = messages.seal(message, bytes(32))
                        for data in (sealed, sealed[:-1], messages.seal(message, b"other")):
                            steering.on_datagram(data)
        await asyncio.sleep(180)
        assert astray(fabric, routes) == []

    problems = []
    simulated(scenario, leaves(2, 2), tmp_path)
    assert problems == []


def test_a_race_goes_on_past_ports_that_get_no_answer_and_ends_at_a_refusal():
    async def race(address, stalled):
        def start(port):
            sock = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            sock.connect_ex(stalled if port == 1 else address)
            started.append(sock)
            return sock

        started, outcome = [], asyncio.get_running_loop().create_future()
        Race(start, lambda again: [1, 2] if again else [1], 0.01, outcome.set_result)
        return await outcome, started

    # A listener whose queue is full drops every SYN.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as full,
        socket.create_connection(full.getsockname()),
    ):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = listener.getsockname()
            winner, (loser, second) = asyncio.run(race(address, full.getsockname()))
            assert (winner, winner.getpeername(), loser.fileno()) == (second, address, -1)
            winner.close()
        assert isinstance(asyncio.run(race(address, full.getsockname()))[0], ConnectionRefusedError)


def obstacles(fabric):
    return {(each.kind, each.node) for host in fabric.hosts for each in host.obstacles()}


@pytest.mark.parametrize(
    ("topology", "answers"),
    [(leaves(3, 2), "exit"), (leaves(3, 2, 3), "exit unlisted"), (three_tiers(), "exit")],
)
def test_answers_by_the_outgoing_port_mislead_nobody(topology, answers, tmp_path, caplog):
    async def scenario(fabric, routes):
        for _ in range(90):
            await asyncio.sleep(10)
            for route in routes:
                assert {fabric.route(flow) for flow in fabric.flows(route)} <= {route}
        assert (astray(fabric, routes), obstacles(fabric)) == ([], set())

    caplog.set_level("INFO")
    simulated(scenario, topology, tmp_path, answers)
    assert "switches have rehashed" not in caplog.messages


def test_switches_that_stop_answering_by_the_incoming_port_are_found_out(tmp_path):
    async def scenario(fabric, routes):
        await asyncio.sleep(5)
        fabric.answers = "exit"
        await asyncio.sleep(300)
        assert astray(fabric, routes) == []

    simulated(scenario, leaves(3, 3), tmp_path)


LEAVES, SPINES = {"L0", "L1", "L2"}, {"S0", "S1"}


@pytest.mark.parametrize(
    ("topology", "behaviour", "kind", "nodes"),
    [
        (leaves(3, 2), {"answers": "silent"}, "silent", SPINES),
        (leaves(3, 2), {"answers": "exit", "silent": {"S1"}}, "silent", {"S1"}),
        (leaves(3, 2), {"answers": "nameless"}, "old-kernel", {f"h{i}" for i in range(6)}),
        (leaves(3, 2), {"hash": "no-ports"}, "no-ports", LEAVES),
        (leaves(3, 2), {"hash": "unsteady"}, "unsteady", LEAVES),
        (leaves(3, 2, parallel=2), {"answers": "exit"}, "parallel", LEAVES | SPINES),
        (leaves(3, 2, parallel=2), {"answers": "switch"}, "parallel", LEAVES | SPINES),
        (three_tiers(), {"hash": "one-seed"}, "one-seed", {"A00", "A01", "A10", "A11"}),
    ],
)
def test_what_keeps_connections_blind_is_named(topology, behaviour, kind, nodes, tmp_path):
    async def scenario(fabric, routes):
        vars(fabric).update(behaviour)
        await asyncio.sleep(300)
        assert obstacles(fabric) == {(kind, node) for node in nodes}
        if kind != "one-seed":  # under which some routes do not exist
            for route in routes:
                steering = fabric.hosts[fabric.table.tail[route[0]]]
                ends, path = fabric.locations.ends(route), fabric.table.route_class(route)
                assert kind == "no-ports" or steering.ports(ends, path, 0) is not None
        if kind == "no-ports":  # the search rests
            before = fabric.probes.total()
            await asyncio.sleep(100)
            assert fabric.probes.total() - before < 100 * len(fabric.hosts)
        vars(fabric).update(answers="link", hash="ports", silent=set())
        if kind != "parallel":
            await asyncio.sleep(1200)
            assert obstacles(fabric) == set()

    simulated(scenario, topology, tmp_path)


def test_a_host_whose_timers_are_late_probes_less_until_they_are_not(tmp_path):
    async def scenario(fabric, routes):
        async def probes_in(for_s):
            before = fabric.probes.total()
            await asyncio.sleep(for_s)
            return (fabric.probes.total() - before) / len(fabric.hosts) / for_s

        async def hog():
            while True:
                loop.now_s += 0.07
                await asyncio.sleep(0.001)

        loop, hogging = asyncio.get_running_loop(), asyncio.create_task(hog())
        await asyncio.sleep(2)
        assert 0 < await probes_in(10) < 3
        hogging.cancel()
        await asyncio.sleep(8)
        assert await probes_in(5) > 6

    simulated(scenario, leaf_spine(4, 4, 4), tmp_path)


@pytest.mark.parametrize(("hashing", "named"), [("ports", set()), ("no-ports", {"no-ports"})])
def test_a_large_cluster_traces_only_enough_to_learn_how_its_switches_hash(
    tmp_path, hashing, named
):
    async def main():
        fabric = HashedFabric(leaf_spine(4, 6, 4), tmp_path)
        fabric.hash = hashing
        await asyncio.sleep(120)
        fabric.close()
        assert not any(host.learns_all for host in fabric.hosts)
        assert fabric.probes.total() < 1.1 * 120 * len(fabric.hosts)
        assert {kind for kind, _ in obstacles(fabric)} == named

    random.seed(0)
    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(main())
