"""Which paths get twin connections."""

from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol import tuning
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.send.paths import Paths
from timeweave.pump.pump import Pump
from timeweave.pump.tables import LANE_BYTES


def star(*bonds):
    hosts = tuple(Host(f"h{k}") for k in range(len(bonds)))
    links = tuple(Link(h.name, "s", 100, bond=bond) for h, bond in zip(hosts, bonds, strict=True))
    return Topology(hosts, links, (Switch("s"),))


def connections(topology, slow=None):
    """How many the first host has to each other."""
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


def test_a_cap_on_each_flow_is_suspected_only_if_most_ports_of_a_small_group_are_slow():
    every = dict.fromkeys(range(6), 0.1)
    assert connections(star(1, 1, 1), every) == [tuning.CAPPED_FLOWS // 2] * 2
    assert connections(star(1, 1, 1), {0: 0.1, 1: 0.1}) == [1, 1]
    assert connections(star(1, 1, 1), dict.fromkeys(every, 0.0)) == [1, 1]
    assert set(connections(star(*[1] * 16), dict.fromkeys(range(32), 0.1))) == {1}
