"""What a waiting host tells the controllers does not grow with its group."""

import msgspec
from msgspec.structs import replace

from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback
from timeweave.protocol.telemetry.open_calls import open_calls, with_members


def waiting_for_a_first_schedule(count):
    hosts = tuple(Host(f"h{number}") for number in range(count))
    topology = Topology(hosts, tuple(Link(h.name, "s", 100.0) for h in hosts), (Switch("s"),))
    workload = Workload(topology, "all-to-all", (*range(count),), (1,) * count, count << 8)
    network = Network(topology, 1, Controller(Version(plan_fallback(workload)[0], "planned")))
    network.controller.is_down = True
    job = Job(network, 1, lambda _: 64)
    network.run(3)
    return job, [(host.node.groups.values(), host.now()) for host in job.hosts]


def test_open_calls_are_as_short_in_a_large_group_as_in_a_pair():
    sizes = set()
    for count in 2, 40:
        for groups, now in waiting_for_a_first_schedule(count)[1]:
            (call,) = open_calls(groups, now)
            sizes.add(len(msgspec.msgpack.encode(replace(call, call=""))))
    assert len(sizes) == 1


def test_any_waiting_host_can_tell_the_members_when_asked():
    job, hosts = waiting_for_a_first_schedule(3)
    for groups, now in hosts:
        (call,) = open_calls(groups, now)
        assert with_members(groups, [call.membership]) == [job.membership]
        assert with_members(groups, [replace(call.membership, generation=1)]) == []
