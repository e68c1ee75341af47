"""Which host a refused lane belongs to."""

import contextlib
import time
import weakref
from types import SimpleNamespace

import msgspec

from tests.client.ranks import star
from timeweave.agent.lanes import Directory, unpack_lane
from timeweave.protocol.site import Site
from timeweave.pump.pump import Pump
from timeweave.remote.messages import Cluster, Registration


def fabric_of(directory, hosts, base=None, ports=(), heard=()):
    agents = [Registration(f"h{i}", port, "127.0.0.1", port) for i, port in enumerate(ports)]
    topology = msgspec.Raw(star(*[1] * hosts).to_json())
    return directory.fabric(Cluster(1, topology, 1.0, base, 9000, agents, heard=list(heard)))


def lane_in(fabric):
    return fabric.describe(fabric.find(0, 1, {}, 0)).way


def load(*arguments, **options):
    return lane_in(fabric_of(*arguments, **options))


def test_a_second_wiring_leaves_the_first_ones_lanes_their_names():
    directory = Directory(7000)
    lane = lane_in(in_use := fabric_of(directory, 2, "10.0.0.0"))
    load(directory, 3, "10.64.0.0")
    assert directory.host_of(lane) == "h1" and in_use


def test_only_a_restarted_agents_old_port_loses_its_name():
    directory = Directory(7000)
    old = load(directory, 2, ports=(1, 2))
    load(directory, 2, ports=(3, 2))
    assert directory.host_of(old) == "h1"
    new = load(directory, 2, ports=(3, 4))
    assert (directory.host_of(old), directory.host_of(new)) == (None, "h1")


def test_an_agent_that_a_restored_store_lacks_keeps_its_address_until_another_has_it():
    directory = Directory(7000)
    lane = load(directory, 2, ports=(1, 2))
    assert load(directory, 2, ports=(1,)) == lane and directory.host_of(lane) == "h1"
    assert unpack_lane(load(directory, 2, ports=(2,))).port == 0


def test_so_does_one_that_it_lists_at_an_earlier_address():
    directory = Directory(7000)
    _, present, restored = (load(directory, 2, ports=(1, port)) for port in (2, 3, 2))
    assert restored == present


def test_an_earlier_agent_is_believed_once_the_leader_has_heard_it():
    """A second agent was started by mistake, and the first has outlasted it."""
    directory = Directory(7000)
    first, _ = (load(directory, 2, ports=(1, port)) for port in (2, 3))
    assert load(directory, 2, ports=(1, 2), heard=(True, True)) == first


def test_a_new_address_goes_into_every_fabric_and_replaces_none():
    directory = Directory(7000)
    old, new = (fabric_of(directory, hosts, ports=(1, 2)) for hosts in (2, 3))
    assert unpack_lane(lane_in(old)).port == unpack_lane(lane_in(new)).port == 2
    assert fabric_of(directory, 3, ports=(1, 5)) is new
    assert unpack_lane(lane_in(old)).port == unpack_lane(lane_in(new)).port == 5


def test_an_idle_agent_keeps_no_more_than_two_wirings():
    directory, made = Directory(7000), []
    with contextlib.closing(Pump(1, 0)) as pump:
        world, site = SimpleNamespace(pump=pump, now=time.monotonic), None
        for hosts in range(2, 12):
            fabric = fabric_of(directory, hosts, f"10.{4 * hosts}.0.0")
            site = site or Site(world, "h0", 1, bytes(32), fabric, None)
            site.load_fabric(fabric, newest=True)
            made.append((weakref.ref(fabric), lane_in(fabric)))
        assert [bool(each()) for each, _ in made] == [False] * 8 + [True] * 2
        assert directory.host_of(made[0][1]) is None
