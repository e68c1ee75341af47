"""A host's only port drops large packets, so it is heard, and yet can take no part in a step."""

import pytest

from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.job import ample_s, require
from tests.simulation.test_promises import finish, star, start


def test_a_reform_finds_that_a_host_gets_no_large_packets():
    job = start(star().slowed(100), "all-to-all", 1 << 12)
    network, (root, *_, victim) = job.network, job.hosts
    network.largest[network.fabric.table.links_in[victim.index][0]] = 1500
    assert all(finish(job))
    contact = victim.node.test_contact((root.name, root.incarnation), [root.name, victim.name])
    network.run(network.now + 10)
    require(contact.reached is False, "the reform would admit it, and fail the next step too")


@also_at_the_default
def test_an_all_gather_blames_the_host_that_gets_none():
    job = start(star().slowed(300), "all-gather", 15000).allow(ample_s(54))
    victim = job.hosts[-1]
    job.network.largest[job.network.fabric.table.links_in[victim.index][0]] = 1500
    assert all(finish(job))
    require(all(it.blamed == (victim.name,) for it in job.clients), "another host is blamed")


@pytest.mark.parametrize("ports", ["links_in", "links_out"])
@pytest.mark.parametrize("collective", ["all-to-all", "all-gather"])
def test_the_others_are_in_reach_and_so_is_that_host_once_it_is_mended(collective, ports):
    job = start(star().slowed(10), collective, 15000)
    network, (root, *others) = job.network, job.hosts
    link = getattr(network.fabric.table, ports)[others[-1].index][0]
    network.largest[link] = 1500
    assert all(finish(job)) and job.clients[0].blamed == (others[-1].name,)
    names = [host.name for host in job.hosts]
    tests = [host.node.test_contact((root.name, root.incarnation), names) for host in others]
    network.run(network.now + 10)
    assert [test.reached for test in tests] == [True, True, False]
    network.largest[link] = 1 << 20
    network.run(network.now + 5)
    assert all(test.reached for test in tests)


@pytest.mark.parametrize("frozen", [[3], [0], [0, 3]])
def test_a_small_mtu_that_tcp_allows_for_costs_no_host_when_others_freeze(frozen):
    job = start(star().slowed(10), "all-to-all", 1 << 18)
    network, (_, small, other, _) = job.network, job.hosts
    network.drops = lambda host, message, _: host is small and getattr(message, "padding", b"")
    network.run(100, lambda: any(it.member.lookout.step for it in small.node.groups.values()))
    for index in frozen:
        job.hosts[index].pause()
    network.run(network.now + 30)
    assert job.clients[1].failure
    contact = small.node.test_contact((other.name, other.incarnation), [small.name, other.name])
    network.run(network.now + 10)
    assert contact.reached


@pytest.mark.parametrize("ports", ["links_in", "links_out"])
@pytest.mark.parametrize("victim", [0, 1])
def test_a_group_of_two_hosts_blames_the_right_one(victim, ports):
    job = start(star().slowed(10), "all-to-all", 15000, hosts=(0, 1))
    job.network.largest[getattr(job.network.fabric.table, ports)[victim][0]] = 1500
    assert all(finish(job))
    assert {client.blamed for client in job.clients} == {(f"h{victim}",)}


def test_a_sender_does_not_blame_itself_for_other_hosts_that_have_no_agent():
    job = start(star().slowed(10), "all-to-all", 15000, hosts=(0, 1))
    for host in job.network.hosts[2:]:
        host.kill()
    job.network.largest[job.network.fabric.table.links_in[1][0]] = 1500
    assert all(finish(job))
    assert {client.blamed for client in job.clients} == {("h1",)}
