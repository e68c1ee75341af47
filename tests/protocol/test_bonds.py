"""Which paths get twin connections."""

from dataclasses import replace

import pytest

from benchmarks.clusters import leaf_spine
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol import tuning
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.send.paths import Paths
from timeweave.pump.pump import Pump
from timeweave.pump.tables import LANE_BYTES


def star(*bonds, routing="ecmp"):
    hosts = tuple(Host(f"h{k}") for k in range(len(bonds)))
    links = tuple(Link(h.name, "s", 100, bond=bond) for h, bond in zip(hosts, bonds, strict=True))
    return Topology(hosts, links, (Switch("s"),), routing)


def connections(topology, slow=None):
    """How many the first host has to each other, once it has heard of these slow links."""
    pump, hosts = Pump(1, 0), range(1, len(topology.hosts))
    fabric = Fabric(topology, lambda route: bytes(route[-1:]).ljust(LANE_BYTES, b"\0"), 9000)
    paths = Paths(pump, fabric, topology.names[0])
    routes = [next(iter(fabric.table.routes(0, host))) for host in hosts]
    for route in routes:
        paths.number(route)
    paths.bonds.suspect(slow or {})
    pump.close()
    lanes = set(zip(paths.paths, paths.lanes, strict=True))
    return [sum(path == route for path, _ in lanes) for route in routes]


def test_a_path_has_twins_if_either_end_is_a_bond():
    assert connections(star(1, 1, 2, 4)) == [1, 4, 8]
    assert connections(star(2, 1, 2)) == [4, 4]


def test_only_so_many_paths_of_a_large_group_have_twins():
    assert connections(star(*[2] * 100)).count(4) == tuning.MOST_TWINNED


@pytest.mark.parametrize(
    ("topology", "slow", "count"),
    [
        (star(1, 1, 1), {2: 0.5}, 4),
        (star(1, 1, 1), {2: 0.0, 4: 0.1}, 1),
        (star(1, 1, 1, routing="static"), {2: 0.5}, 1),
        (replace(leaf_spine(racks=2, servers=2, spines=2), routing="ecmp"), {0: 0.5}, 1),
    ],
)
def test_a_port_at_half_of_its_rate_may_be_an_unstated_bond(topology, slow, count):
    assert set(connections(topology, slow)) == {count}
