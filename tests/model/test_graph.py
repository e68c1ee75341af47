"""The walks in C, on random fabrics with one-way and parallel links, and parts out of reach."""

from hashlib import sha256
from random import Random

import numpy as np
import pytest
from scipy.sparse.csgraph import dijkstra

from timeweave.model.routes import RouteTable
from timeweave.model.topology import Host, Link, Switch, Topology


def fabric(seed):
    random = Random(seed)
    hosts = [f"h{number}" for number in range(random.randint(2, 12))]
    switches = [f"s{number}" for number in range(random.choice([2, 3, 10, 30, 140]))]
    links = [Link(host, random.choice(switches), 10.0) for host in hosts * 2]
    links += [Link(*random.sample(hosts, 2), 10.0) for _ in range(3)]
    for _ in range(len(switches) * random.randint(1, 6)):
        links.append(Link(*random.sample(switches, 2), 10.0, duplex=random.random() < 0.9))
    routing = random.choice(["static", "ecmp"])
    return Topology(tuple(map(Host, hosts)), tuple(links), tuple(map(Switch, switches)), routing)


def test_the_table_is_the_one_that_stored_schedules_were_planned_on():
    """The digest is of release 0.4.0's answers."""
    digest = sha256()
    for seed in range(30):
        topology = fabric(seed)
        table = RouteTable(topology)
        routes = list(table.routes(0, 1))
        classes = list(map(RouteTable(topology).route_class, routes))
        trees = [list(tree.items()) for tree in table.trees(table.host_count)]
        digest.update(repr((routes, classes, trees)).encode())
    assert digest.hexdigest()[:16] == "24e6c4e4aa71121d"


@pytest.mark.parametrize("seed", range(30))
def test_rows_hold_the_same_routes_and_no_other_has_a_class(seed):
    topology = fabric(seed)
    table, fresh = RouteTable(topology, kept_paths=1), RouteTable(topology)
    routes = list(table.routes(0, 1))
    assert list(map(table.route_of, table.route_rows(0, 1))) == routes
    for route in (route for route in routes if len(route) > 2):
        assert fresh.route_class((route[0], route[1] ^ 1, *route[2:])) is None


@pytest.mark.parametrize("seed", range(30))
def test_the_cheapest_paths_cost_what_another_search_finds(seed):
    topology = fabric(seed)
    tail, head, nodes = topology.tail, topology.head, len(topology.names)
    prices, node_costs = np.random.default_rng(seed).random(len(tail)), np.zeros(nodes)
    node_costs[1], costs = np.inf, 1 + 10 * prices
    via = RouteTable(topology).graph.cheapest(0, prices, 10, 0 * prices, node_costs)

    def cost_of(node):
        if via[node] < 0:
            return np.inf if node else 0
        return costs[via[node]] + cost_of(tail[via[node]])

    matrix, usable = np.full((nodes, nodes), np.inf), (topology.rate > 0) & (tail != 1)
    np.minimum.at(matrix, (tail[usable], head[usable]), costs[usable])
    assert list(map(cost_of, range(nodes))) == pytest.approx(dijkstra(matrix, indices=0))
