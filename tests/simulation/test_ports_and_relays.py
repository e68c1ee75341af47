"""Neither a relay's orderly restart nor a port that rejects connections makes a host seem lost."""

import errno

import pytest
from msgspec.structs import replace

from tests.open_bugs import still_open
from tests.simulation.job import Controller, Job, Version, require
from tests.simulation.network import Connection, Network
from tests.simulation.network import Host as Machine
from tests.simulation.test_promises import GBPS, finish, line, star, start
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan

LEFT_S = 5


def after_its_relay_has_left(silence_s: float) -> Job:
    first = start(line(3, 1 << 20), "all-to-all", 64, steps=0, hosts=(0, 2))
    network, membership = first.network, replace(first.membership, job="b", silence_s=silence_s)
    job = Job(network, 100, first._shape, skew_s=0.3, membership=membership)
    network.run(LEFT_S)
    network.hosts[1].node.leave()
    network.hosts[1].kill()
    return job


@pytest.mark.parametrize(("silence_s", "gap_s"), [(2, 5), (2, 22), (20, 22)])
def test_a_group_outlasts_the_restart_of_its_only_relay(silence_s, gap_s):
    job = after_its_relay_has_left(silence_s)
    job.network.at(LEFT_S + gap_s, job.network.hosts[1].start)
    assert not any(finish(job))


@pytest.mark.parametrize("silence_s", [2, 20])
def test_and_fails_in_time_if_that_never_returns(silence_s):
    assert all(finish(job := after_its_relay_has_left(silence_s)))
    assert job.network.now < LEFT_S + 30


def test_once_it_has_returned_a_short_limit_holds_again():
    network = (job := after_its_relay_has_left(2)).network
    network.at(LEFT_S + 3, network.hosts[1].start)
    network.at(LEFT_S + 8, network.hosts[2].pause)
    network.run(LEFT_S + 12)
    assert job.clients[0].failed_s > LEFT_S + 8 and job.clients[0].blamed == ("h2",)


def two_rails() -> Topology:
    names = "h0", "h1", "h2"
    links = tuple(Link(name, rail, GBPS, 100) for name in names for rail in "ab")
    return Topology(tuple(map(Host, names)), links, (Switch("a"), Switch("b")))


def on_two_rails() -> Job:
    return start(two_rails(), "all-to-all", 20_000, steps=30)


@pytest.mark.parametrize("cable", range(4))
def test_steps_go_round_a_port_that_rejects_connections(cable, monkeypatch):
    accept = Connection._on_syn

    def on_syn(connection):
        is_rejected = 2 * cable + 1 in connection.route
        connection.close(errno.ECONNREFUSED) if is_rejected else accept(connection)

    monkeypatch.setattr(Connection, "_on_syn", on_syn)
    job = on_two_rails()
    job.network.drops = lambda _, __, route: 2 * cable + 1 in route
    assert not any(finish(job))


@pytest.mark.parametrize("for_s", [0.3, 5])
@pytest.mark.parametrize("victim", range(3))
def test_resets_at_a_hosts_only_port_cost_only_time(victim, for_s, monkeypatch):
    accept = Connection._on_syn

    def on_syn(connection):
        is_rejected = connection.target is network.hosts[victim] and network.now < for_s
        connection.close(errno.ECONNREFUSED) if is_rejected else accept(connection)

    monkeypatch.setattr(Connection, "_on_syn", on_syn)
    hosts = tuple(Host(f"h{n}") for n in range(3))
    wiring = Topology(hosts, tuple(Link(it.name, "s", GBPS) for it in hosts), (Switch("s"),))
    network = (job := start(wiring, "all-to-all", 20_000, steps=30)).network
    assert not any(finish(job))
    assert network.now > for_s


@pytest.mark.parametrize("at_s", [0.7, 1.5, 2.9])
@pytest.mark.parametrize("victim", [0, 3])
def test_so_do_resets_in_mid_step_while_scouts_wait_in_queues(victim, at_s, monkeypatch):
    accept = Connection._on_syn

    def on_packet(connection):
        if connection.target is network.hosts[victim] and at_s <= network.now < at_s + 0.3:
            connection.close(errno.ECONNRESET if connection._far else errno.ECONNREFUSED)
        else:
            accept(connection)

    monkeypatch.setattr(Connection, "_on_syn", on_packet)
    network = (job := start(star(6), "all-to-all", 60_000, steps=4)).network
    network.queue_bytes = 1 << 20
    assert not any(finish(job))


def test_a_death_is_still_noticed_at_once_though_the_other_port_is_cut():
    network = (job := on_two_rails()).network
    network.factor[2:4] = 0, 0
    network.run(3)
    network.hosts[1].kill()
    job.running.remove(job.clients[1])
    assert "h1 (rank 1) is dead" in finish(job)[0]
    assert network.now < 6


@pytest.mark.parametrize("seed", range(12))
def test_the_first_beats_through_a_returning_relay_do_not_end_its_excuse(seed):
    network = (job := after_its_relay_has_left(2)).network
    network.loss = 0.1
    network.at(back_s := LEFT_S + 8 + seed / 13, network.hosts[1].start)
    network.at(back_s + 2, lambda: setattr(network, "loss", 0))
    assert not any(finish(job))


def test_a_paused_host_is_not_called_dead_for_a_port_that_rejects_connections(monkeypatch):
    accept = Connection._on_syn

    def on_syn(connection):
        connection.close(errno.ECONNREFUSED) if 5 in connection.route else accept(connection)

    monkeypatch.setattr(Connection, "_on_syn", on_syn)
    network = (job := on_two_rails()).network
    network.hosts[1].pause()
    network.at(8, network.hosts[1].resume)
    errors = finish(job)
    require(not any(errors), f"the step failed: {errors}")


@still_open("it looks like a death beside a cut", "^the step failed: .*h1 .rank 1. is dead")
def test_nor_is_a_whole_machine_that_stands_still(monkeypatch):
    monkeypatch.setattr(Machine, "accepts", lambda *_: None)
    test_a_paused_host_is_not_called_dead_for_a_port_that_rejects_connections(monkeypatch)


@still_open("the test of contact uses any link", "^its contact is True")
def test_a_reform_finds_that_a_hosts_only_live_port_is_avoided():
    topology = two_rails()
    workload = Workload(topology, "all-to-all", (0, 1, 2), (1,) * 3, 768, avoid_links=(8, 9))
    network = Network(topology, 1, Controller(Version(plan(workload)[0], "planned")))
    network.factor[10:12] = 0, 0
    require(all(finish(Job(network, 1, lambda _: 64))), "the step did not fail")
    root, _, victim = network.hosts
    contact = victim.node.test_contact((root.name, root.incarnation), [root.name, victim.name])
    network.run(network.now + 10)
    require(contact.reached is False, f"its contact is {contact.reached}")
