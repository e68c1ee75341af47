"""Calibration: real packets on shaped links."""

import contextlib
import json
import os
import select
import socket
import struct
import subprocess
import sys
import threading
import time
from collections import Counter
from dataclasses import replace
from ipaddress import IPv4Address
from itertools import permutations
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks.calibration import measure_route
from benchmarks.clusters import leaf_spine
from tests.graphs import KINDS, random_topology
from tests.testbed.meter import Meter, arrivals, two_racks
from timeweave.cli import main
from timeweave.errors import InputError
from timeweave.model.addresses import DEFAULT_BASE, AddressPlan, dotted
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.topology_file import save_topology
from timeweave.testbed import api
from timeweave.testbed.linux import program

pytestmark = [pytest.mark.cluster, pytest.mark.calibration]

IP_RECVERR, SO_TIMESTAMPNS = 11, 35


@pytest.fixture(scope="module")
def racks(tmp_path_factory):
    with api.up(two_racks(), tmp_path_factory.mktemp("bed"), controllers=0, slowdown=1000) as bed:
        yield bed


@pytest.fixture
def meter(racks):
    with Meter(racks) as meter:
        yield meter
    racks.heal()


def test_each_route_has_its_own_latency(meter):
    for way, latency_s in [
        (meter.route(*"aLb"), 4e-3),
        (meter.route(*"aLSMc"), 10e-3),
        (("a", "b"), 4e-3),
        (("d", "a"), 10e-3),
    ]:
        assert meter.round_trip_s(way) == pytest.approx(2 * latency_s, abs=1.5e-3)


def test_the_kernel_s_stamp_of_an_arrival_includes_the_latency(meter):
    near, far = meter.pair(meter.route(*"aLSMc"))
    far.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    for _ in range(5):  # stamps begin a moment after they are asked for
        sent_ns = time.time_ns()
        near.send(b".")
        seconds, nanoseconds = struct.unpack("qq", far.recvmsg(1, 64)[1][0][2])
        assert seconds * 10**9 + nanoseconds - sent_ns > 9e6


def test_a_large_switch_holds_packets_in_several_queues(tmp_path):
    topology = leaf_spine(racks=1, servers=20, spines=1)
    with api.up(topology, tmp_path, controllers=0, slowdown=1000) as bed, Meter(bed) as meter:
        routes = [route for peer in range(1, 9) for route in meter.plan.table.routes(0, peer)]
        assert all(arrivals([meter.pair(route) for route in routes], 5))


def test_a_packet_that_hosts_forward_waits_only_once(tmp_path):
    ends = [("a", "L"), ("L", "b"), ("b", "c"), ("c", "M"), ("M", "d")]
    links = tuple(Link(*pair, 100, 2) for pair in ends)
    topology = Topology(tuple(map(Host, "abcd")), links, tuple(map(Switch, "LM")))
    with api.up(topology, tmp_path, controllers=0, slowdown=1000) as bed, Meter(bed) as meter:
        for way, hops in ("ad", 5), ("ac", 3), ("bc", 1):
            assert meter.round_trip_s(way) == pytest.approx(hops * 4e-3, abs=1.5e-3)


def best_bytes_per_s(meter, way, size):
    """A busy machine can only lower a rate."""
    return max(meter.bytes_per_s(way, size) for _ in range(3))


def test_tcp_gets_each_link_s_rate_less_headers(meter):
    for names, rate in ("aLb", 12.5e6), ("aLTMd", 5e6):
        measured = best_bytes_per_s(meter, meter.route(*names), int(0.6 * rate))
        assert measured == pytest.approx(rate * meter.bed.efficiency, rel=0.05)


def test_the_inside_of_a_host_is_limited(tmp_path):
    hosts = Host("a", ranks=2, rank_gbps=20), Host("b")
    topology = Topology(hosts, (Link("a", "b", 100),))
    with api.up(topology, tmp_path, controllers=0, slowdown=1000) as bed, Meter(bed) as meter:
        assert meter.bytes_per_s(("a", "a"), 4_000_000) == pytest.approx(5e6, rel=0.1)


def test_delay_neither_reorders_nor_drops(meter):
    near, far = meter.pair(meter.route(*"aLSMc"))
    for first in range(0, 1000, 100):
        for number in range(first, first + 100):
            near.send(b"%d" % number)
        assert [int(far.recv(8)) for _ in range(100)] == list(range(first, first + 100))


def answer_to_probe(meter, route, hops):
    """The address that reports a datagram which may take only so many hops, if any does."""
    near, _ = meter.pair(route)
    near.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, hops)
    near.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    near.send(b".")
    if select.select([near], [], [], 1)[0]:
        return socket.inet_ntoa(near.recvmsg(64, 256, socket.MSG_ERRQUEUE)[1][0][2][20:24])


def test_switches_answer_probes_from_the_link_that_brought_them(meter):
    route = meter.route(*"aLTMc")
    for hops, name in enumerate("LTM", 1):
        address = answer_to_probe(meter, route, hops)
        assert meter.bed.describe().switch_addresses[address] == name
        assert meter.plan.locate(int(IPv4Address(address)))[0] == route[hops - 1]


def test_a_router_id_answers_for_every_link(tmp_path):
    with (
        api.up(two_racks(), tmp_path, controllers=0, quirks=["one-address"]) as bed,
        Meter(bed) as meter,
    ):
        (address,) = {answer_to_probe(meter, meter.route(*way), 2) for way in ("aLTMc", "cMTLa")}
        assert bed.describe().switch_addresses[address] == "T"


def test_silent_switches_forward_but_do_not_answer(tmp_path):
    with (
        api.up(two_racks(), tmp_path, controllers=0, silent_switches=True) as bed,
        Meter(bed) as meter,
    ):
        route = meter.route(*"aLTMc")
        assert answer_to_probe(meter, route, 2) is None
        assert arrivals([meter.pair(route)], 5) == [True]


def test_a_switch_s_queue_is_finite(meter):
    near, far = meter.pair(meter.route(*"aLSMc"))
    far.settimeout(0.3)
    for _ in range(500):
        near.send(bytes(8972))
    received = 0
    with pytest.raises(TimeoutError):
        while far.recv(9000):
            received += 1
    # Two fifths pass while the port sends, and then the queue's 116 frames.
    assert 116 < received < 400


@pytest.mark.parametrize(("slowdown", "queue_bytes"), [(100, 1 << 20), (1000, 1 << 17)])
def test_rate_delay_and_queue_depth_are_true(tmp_path, slowdown, queue_bytes):
    settings = {"controllers": 0, "slowdown": slowdown, "queue_bytes": queue_bytes}
    with api.up(two_racks(), tmp_path, **settings) as bed, Meter(bed) as meter:
        route = meter.route(*"aLSMc")
        rate = bed.rates()[list(route)].min() * bed.efficiency
        assert best_bytes_per_s(meter, route, int(rate)) == pytest.approx(rate, rel=0.1)
        found = measure_route(meter, route)
        assert found["late_s"] == pytest.approx(0, abs=0.75e-3)
        assert found["queue"] == pytest.approx(1, rel=0.2)


def test_tcp_has_the_settings_of_a_fresh_namespace(racks, tmp_path):
    show = ["sh", "-c", "grep -s . /proc/sys/net/ipv4/tcp_* | grep -v fastopen_key"]
    with (tmp_path / "seen").open("w") as seen:
        racks.launch(show, hosts="a", per_host=True, stdout=seen).wait(30)
    fresh = subprocess.check_output(["unshare", "-Urn", *show], text=True)
    assert "tcp_slow_start_after_idle" in fresh
    assert (tmp_path / "seen").read_text() == fresh


def test_degrading_and_slowing_multiply_and_undo_one_by_one(meter):
    bed, route = meter.bed, meter.route(*"aLSMc")
    healthy = bed.rates()
    assert healthy == pytest.approx(meter.topology.rate / 1000)
    half = bed.fault(Fault("degrade-link", tail="S", head="L", factor=0.5))
    bed.fault(Fault("degrade-link", tail="L", head="S", factor=0.5))
    assert meter.bytes_per_s(route, 800_000) == pytest.approx(1.25e6, rel=0.05)
    bed.undo(half)
    bed.fault(Fault("slow-host", host="a", factor=0.1))
    shares = {meter.topology.link_name(k): s for k, s in enumerate(bed.rates() / healthy) if s < 1}
    assert shares == pytest.approx({"L->S": 0.5, "S->L": 0.5, "a->L": 0.1})
    assert meter.bytes_per_s(meter.route(*"aLb"), 800_000) == pytest.approx(1.25e6, rel=0.05)


def test_a_link_that_slows_still_passes_the_lumps_in_its_queue(tmp_path):
    udp_segment = 103
    with contextlib.ExitStack() as stack:
        bed = stack.enter_context(api.up(two_racks(), tmp_path, slowdown=100, controllers=0))
        meter = stack.enter_context(Meter(bed))
        near, far = meter.pair(meter.route(*"aLSMc"))
        near.setsockopt(socket.SOL_UDP, udp_segment, 8000)
        slowing = threading.Thread(
            target=bed.fault, args=[Fault("degrade-link", tail="L", head="S", factor=0.1)]
        )
        slowing.start()
        while slowing.is_alive():
            near.send(bytes(6 * 8000))
        far.settimeout(0.5)
        with contextlib.suppress(TimeoutError):
            while far.recv(8000):
                pass
        assert arrivals([(near, far)], wait_s=10) == [True]


def test_a_cut_is_silent_and_ends_by_itself(meter):
    pair = meter.pair(meter.route(*"aLSMc"))
    meter.bed.fault(Fault("cut-link", tail="a", head="L", duration_s=1))
    assert arrivals([pair, pair[::-1]]) == [False, False]
    assert pair[0].getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
    assert meter.bed.rates()[:2].tolist() == [0, 0]
    time.sleep(1)
    assert arrivals([pair, pair[::-1]], 5) == [True, True]


def test_a_dead_switch_stops_exactly_the_routes_through_it(meter):
    pairs = [meter.pair(meter.route(*way)) for way in ("aLSMc", "cMSLa", "aLTMc", "aLb")]
    dead = meter.bed.fault(Fault("kill-switch", switch="S"))
    assert arrivals(pairs) == [False, False, True, True]
    assert cut_links(meter) == {"L->S", "S->L", "M->S", "S->M"}
    meter.bed.undo(dead)
    assert all(arrivals(pairs, 5))


def cut_links(meter):
    return set(map(meter.topology.link_name, np.flatnonzero(meter.bed.rates() == 0)))


def test_a_flapping_link_comes_and_goes_until_it_is_undone(meter):
    pair = meter.pair(meter.route(*"aLb"))
    flap = meter.bed.fault(Fault("flap-link", tail="a", head="L", down_s=0.3, up_s=0.3))
    changes, deadline = [], time.monotonic() + 60
    while len(changes) < 5:
        assert time.monotonic() < deadline
        if changes[-1:] != [is_cut := bool(cut_links(meter))]:
            changes.append(is_cut)
    meter.bed.undo(flap)
    meter.bed.fault(Fault("flap-link", tail="a", head="L", down_s=600, up_s=1, duration_s=2))
    assert arrivals([pair]) == [False]
    time.sleep(2)
    assert arrivals([pair], 5) == [True]


def test_a_lossy_link_drops_its_share_each_way(meter):
    bed, lossy, sound = meter.bed, *(meter.pair(meter.route(*way)) for way in ("aLb", "cMd"))
    healthy = bed.rates()
    fault = bed.fault(Fault("lossy-link", tail="a", head="L", loss=0.25))
    assert (bed.rates() / healthy).tolist() == pytest.approx([0.75] * 2 + [1] * 14)
    for pair, share in (lossy, 0.75), (lossy[::-1], 0.75), (sound, 1):
        assert arrived_share(pair) == pytest.approx(share, abs=0.08)  # 5.8 standard deviations
    bed.undo(fault)
    assert arrived_share(lossy) == 1


def arrived_share(pair, bursts=10, each=100):
    (near, far), arrived = pair, 0
    for _ in range(bursts):
        for _ in range(each):
            near.send(b".")
        while select.select([far], [], [], 0.05)[0]:
            arrived += len(far.recv(1))
    while select.select([far], [], [], 0.3)[0]:
        arrived += len(far.recv(1))
    return arrived / (bursts * each)


def test_a_lost_rack_takes_its_hosts_and_the_switches_that_serve_only_them(meter):
    bed = meter.bed
    with bed.launch(["sleep", "600"], per_host=True) as launch:
        bed.fault(Fault("kill-rack", hosts=("a",)))
        assert cut_links(meter) == {"a->L", "L->a"}
        bed.fault(Fault("kill-rack", hosts=("c,d",)))
        ends = [*("aL", "cM", "dM"), *("MS", "MT")]
        assert cut_links(meter) == {f"{x}->{y}" for a, b in ends for x, y in ((a, b), (b, a))}
        bed.wait_for(lambda: list(launch.pids()) == [2], "the racks' ranks to end")


def test_faults_that_strike_together_are_refused_together(meter):
    faults = [Fault("kill-switch", switch="S"), Fault("kill-switch", switch="a")]
    with pytest.raises(InputError, match="'a' is a host, not a switch"):
        meter.bed.faults(faults)
    assert not cut_links(meter)


def test_a_bond_gives_each_flow_one_of_its_cables_until_it_is_rewired(tmp_path):
    def pair(bond):
        return Topology((Host("a"), Host("b")), (Link("a", "b", 40, bond=bond),))

    with api.up(pair(4), tmp_path, controllers=0, slowdown=1000) as bed, Meter(bed) as meter:
        assert bed.rates().tolist() == [5e6, 5e6]
        assert best_bytes_per_s(meter, "ab", 600_000) == pytest.approx(1.25e6, rel=0.05)
        flows = [meter.pair("ab") for _ in range(64)]  # one cable stays idle once in 25 million
        assert all(arrivals(flows, 5))
        tc = [program("tc"), "-s", "-j", "qdisc"]
        with (tmp_path / "queues").open("w") as out:
            bed.launch(tc, hosts="a", stdout=out).wait()
        queues = json.loads((tmp_path / "queues").read_text())
        assert sum(q["kind"] == "tbf" and "parent" in q and q["packets"] > 0 for q in queues) == 4
        bed.fault(Fault("degrade-link", tail="a", head="b", factor=0.5))
        assert best_bytes_per_s(meter, "ba", 400_000) == pytest.approx(0.625e6, rel=0.05)
        with api.apply_topology(tmp_path, pair(1)):
            assert best_bytes_per_s(meter, "ab", 1_200_000) == pytest.approx(2.5e6, rel=0.05)


def test_plain_flows_share_the_spines_evenly_or_by_capacity(tmp_path):
    topology = two_racks()
    rate = topology.rate.copy()
    rate[-2:] /= 4  # between M and T
    with (
        api.up(topology.with_rates(rate), tmp_path, controllers=0, slowdown=1000) as bed,
        Meter(bed) as meter,
    ):
        flows = [meter.pair(("a", "c")) for _ in range(256)]
        bed.fault(Fault("cut-link", tail="L", head="S"))
        assert np.mean(arrivals(flows)) == pytest.approx(0.5, abs=0.15)
        bed.weigh_ecmp(True)
        assert np.mean(arrivals(flows)) == pytest.approx(0.2, abs=0.12)


@pytest.mark.parametrize("slowdown", [1, 1000])
def test_hosts_that_are_cut_off_together_reach_only_each_other(tmp_path, slowdown):
    with (
        api.up(two_racks(), tmp_path, controllers=0, slowdown=slowdown) as bed,
        Meter(bed) as meter,
    ):
        ways = list(permutations("abcd", 2))
        pairs = [meter.pair(way) for way in ways]
        pairs += [meter.pair(meter.route(*names)) for names in ("aLSMc", "aLSMd")]
        control = bed.fault(Fault("partition", hosts=("a", "c"), plane="control"))
        assert all(arrivals(pairs, 5))
        bed.fault(Fault("partition", hosts=("a", "c"), plane="all"))
        bed.undo(control)
        together = [(one in "ac") == (other in "ac") for one, other in ways]
        assert arrivals(pairs) == [*together, True, False]
        bed.heal()
        assert all(arrivals(pairs, 5))


@pytest.mark.parametrize("kind", KINDS)
def test_a_cut_stops_exactly_the_routes_that_use_it(tmp_path, kind):
    rng = np.random.default_rng(5)
    topology = random_topology(rng, kind, 6)
    with api.up(topology, tmp_path, controllers=0) as bed, Meter(bed) as meter:
        hosts = list(permutations(range(len(topology.hosts)), 2))
        routes = [route for ends in hosts for route in meter.plan.table.routes(*ends)]
        routes = [routes[i] for i in rng.permutation(len(routes))[:60]]
        pairs = [meter.pair(route) for route in routes]
        pairs += [pair[::-1] for pair in pairs]
        plain = [meter.pair((topology.names[a], topology.names[b])) for a, b in hosts]
        assert all(arrivals(pairs + plain, 5))
        for cable in {route[len(route) // 2] // 2 for route in routes[:3]}:
            link = topology.links[cable]
            bed.fault(Fault("cut-link", tail=link.tail, head=link.head, link=cable))
            spared = [cable not in {link // 2 for link in route} for route in routes]
            assert arrivals(pairs, 0.2) == 2 * spared
            bed.heal()


def test_where_switches_hash_a_route_s_flows_spread(tmp_path):
    topology = replace(two_racks(), routing="ecmp")
    with api.up(topology, tmp_path, controllers=0, slowdown=1000) as bed, Meter(bed) as meter:
        route = meter.route(*"aLSMc")
        assert meter.round_trip_s(route) == pytest.approx(20e-3, abs=1.5e-3)
        flows = [meter.pair(route) for _ in range(128)]
        bed.fault(Fault("cut-link", tail="L", head="S"))
        assert np.mean(arrivals(flows)) == pytest.approx(0.5, abs=0.2)


def test_a_new_topology_is_laid_beside_the_old_one(tmp_path):
    old = two_racks()
    slower = two_racks(gbps=10)
    new = replace(
        slower, hosts=(Host("e"), *old.hosts), links=(Link("e", "L", 100, 6), *slower.links)
    )
    with api.up(old, tmp_path, controllers=0, slowdown=1000) as bed, Meter(bed) as before:
        kept = before.pair(before.route(*"aLSMc"))
        with pytest.raises(InputError), api.apply_topology(tmp_path, new):
            raise InputError("the controllers refused it")
        assert bed.rates() == pytest.approx(old.rate / 1000)
        with api.apply_topology(tmp_path, new) as base:
            assert base == before.plan.next_base
        assert arrivals([kept, kept[::-1]], 5) == [True, True]
        with Meter(bed) as after:
            assert after.round_trip_s(("e", "d")) == pytest.approx(28e-3, abs=1.5e-3)
            route = after.route(*"eLTMc")
            assert answer_to_probe(after, route, 2) == dotted(after.plan.link_address(route[1]))
            assert after.bytes_per_s(route, 800_000) == pytest.approx(1.25e6, rel=0.05)
        bed.fault(Fault("cut-link", tail="L", head="S"))
        assert arrivals([kept]) == [False]


def test_the_printed_routes_work_on_ordinary_interfaces_with_arp(tmp_path):
    topology, file = two_racks(), tmp_path / "topology.json"
    save_topology(topology, file)
    script, ports = ["mount -t tmpfs none /run"], Counter()
    script += (f"ip netns add {name}" for name in topology.names)
    for link in topology.links:
        near, far = (f"port{ports[name]} netns {name}" for name in (link.tail, link.head))
        script.append(f"ip link add {near} type veth peer name {far}")
        ports.update((link.tail, link.head))
    for name in topology.names:
        script += (f"ip -n {name} link set port{port} up" for port in range(ports[name]))
        settings = "echo 1 >ip_forward; echo 0 | tee conf/*/rp_filter"
        script.append(f"ip netns exec {name} sh -c 'cd /proc/sys/net/ipv4; {settings}'")
        (tmp_path / name).write_text(
            CliRunner().invoke(main, ["routes", str(file), "--node", name]).output
        )
        script.append(f"ip -n {name} -batch {name}")
    plan = AddressPlan(topology, DEFAULT_BASE)
    source, target = plan.endpoints(max(plan.table.routes(0, 3)))
    serve = "s = create_server(('', 9)); s.settimeout(20); s.accept()[0].send(b'reached')"
    fetch = f"print(create_connection(('{target}', 9), 9, ('{source}', 0)).recv(9))"
    python = f'{sys.executable} -c "from socket import *;'
    script.append(f'ip netns exec d {python} {serve}" &')
    listening = "ip netns exec d grep -q :0009 /proc/net/tcp"
    script.append(f"for _ in $(seq 200); do {listening} && break; sleep 0.1; done")
    script.append(f'ip netns exec a {python} {fetch}"')
    path = f"{Path(program('ip')).parent}:{os.environ['PATH']}"
    command = ["unshare", "-Urnm", "sh", "-ec", "\n".join(script)]
    assert b"reached" in subprocess.check_output(command, cwd=tmp_path, env={"PATH": path})
