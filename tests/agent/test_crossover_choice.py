"""Which ports an agent decides to join, if its datagrams return by just the links that work."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import pytest

from tests.agent.test_crossover import two_leaves
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave.agent import crossover
from timeweave.model.addresses import reverse
from timeweave.model.topology import Host, Link
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.liveness.messages import Circuit

DEAD = {1, 2}  # a->h0 and h0->b
ANY_WHOLE = still_open("any port that works both ways ends the search", "not joined")


@pytest.mark.parametrize("has_third", [False, pytest.param(True, marks=ANY_WHOLE)])
def test_half_ports_are_joined_beside_a_cable_that_leads_to_no_peer(has_third):
    """On a testbed, the step then fails after 24 s."""

    def send(turn, out, other):
        if DEAD.isdisjoint([*out, *reverse(other)]):
            agent._on_return(Circuit(agent._round, turn, (out[0], other[0])))

    topology = two_leaves()
    if has_third:
        hosts, links = (*topology.hosts, Host("h3")), (*topology.links, Link("h0", "h3", 100, 1))
        topology = replace(topology, hosts=hosts, links=links)
    site = SimpleNamespace(host="h0", fabric=Fabric(topology, bytes, 1500))
    peers = SimpleNamespace(site=site, unanswering=[SimpleNamespace(agent=["h1"], heard_s=-1e9)])
    unrouted = SimpleNamespace(locations=lambda _: SimpleNamespace(port_at=lambda _: None))
    agent = crossover.Crossover(peers, unrouted, [])
    agent._send, agent._turn = send, topology.hosts[-1].name
    for _ in range(int(20 / crossover.ROUND_S)):
        asyncio.run(agent._decide())
        agent._send_round()
    require(agent._joined, "after 20 s they are not joined")
    assert agent._joined == (0, 2)
