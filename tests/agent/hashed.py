"""Agents' tracing among switches that hash, on a simulated clock.

Switches answer as Linux does by default: each address once a second, six at once.
"""

import asyncio
import selectors
from collections import Counter
from dataclasses import replace
from random import Random

import msgspec
from xxhash import xxh32_intdigest

from timeweave.agent.carrier import SOURCE_PORTS
from timeweave.agent.ecmp.routes import Routes
from timeweave.agent.lanes import pack_lane, unpack_lane
from timeweave.model.addresses import DEFAULT_BASE, AddressPlan, dotted
from timeweave.model.routes import RouteTable
from timeweave.remote.locations import Flow, Locations
from timeweave.remote.messages import Cluster

PORT = 7421


class SimulatedLoop(asyncio.SelectorEventLoop):
    """Skips every wait."""

    def __init__(self):
        self.now_s = 0.0
        super().__init__(selector := selectors.DefaultSelector())
        select = selector.select

        def skip(timeout_s=None):
            self.now_s += timeout_s or 0
            return select(0)

        selector.select = skip

    def time(self):
        return self.now_s


class HashedFabric:
    """Each host's `Routes`, and the switches that it probes. It needs a running loop."""

    def __init__(self, topology, answers="link"):
        """Switches answer by "link", "exit" or "switch" from the plan's addresses, or from others
        if "unlisted" follows; or else they are "silent"."""
        self.topology = topology = replace(topology, routing="ecmp")
        self.table, self.answers = RouteTable(topology), answers
        self.plan = AddressPlan(topology, DEFAULT_BASE, self.table)
        cluster = Cluster(1, msgspec.Raw(), address_base=DEFAULT_BASE)
        self.locations = Locations(topology, cluster, self.table, PORT)
        self.seed, self._random = 0, Random(0)
        self.hash = "ports"  # or "no-ports", "one-seed" or "unsteady"
        self.silent, self.dead = set(), set()  # switches' names, and cables
        self.probes, self._full_s = Counter(), {}
        self.confined = {}  # each lane's ports
        hosts = range(len(topology.hosts))
        given = self._probe, SOURCE_PORTS, self.confined.__setitem__
        self.hosts = [Routes(self.locations, host, *given) for host in hosts]
        routes = (
            route for a in hosts for b in hosts if a != b for route in self.table.routes(a, b)
        )
        self.lanes = {  # between each two ports that have a choice, with their first hosts
            pack_lane(*self.locations.ends(route)): self.hosts[self.table.tail[route[0]]]
            for route in routes
            if len(route) > 2
        }

    def close(self):
        for host in self.hosts:
            host.close()

    def way(self, lane, port):
        source, destination, far_port, *_ = unpack_lane(lane)
        return self.route(Flow(source, port, destination, far_port))

    def used_links(self, lane):
        ports = self.confined.get(lane) or range(SOURCE_PORTS)
        return {link for port in ports for link in self.way(lane, port)}

    def route(self, flow):
        own, entry = (self.locations.link_to(address) for address in flow[::2])
        node, last, route = self.table.tail[own], self.table.tail[entry], [own ^ 1]
        while node != last:
            route.append(self._choose(node, last, flow[::2] if self.hash == "no-ports" else flow))
            node = self.table.head[route[-1]]
        return *route, entry

    def _choose(self, switch, last, fields):
        links, seed = self.plan.hashed_links(last)[switch], self.seed
        if self.hash == "unsteady":
            return self._random.choice(links)
        seed += switch * (self.hash != "one-seed")
        return links[xxh32_intdigest(repr(fields).encode(), seed) % len(links)]

    async def _probe(self, flow, hops, wait_s):
        route, now_s = self.route(flow)[:hops], asyncio.get_running_loop().time()
        link, switch = route[-1], self.table.head[route[-1]]
        assert switch >= self.table.host_count, "a probe reached a host"
        full_s = max(self._full_s.get((switch, flow.source), 0), now_s)
        lost = self.answers == "silent" or self.topology.names[switch] in self.silent
        lost |= any(k >> 1 in self.dead for k in route)
        outcome = "lost" if lost else "refused" if full_s > now_s + 5 else "answered"
        self.probes[outcome] += 1
        if outcome != "answered":
            await asyncio.sleep(wait_s)
            return None
        self._full_s[switch, flow.source] = full_s + 1
        if self.answers.startswith("switch"):
            link = self.table.links_in[switch][0]
        elif self.answers.startswith("exit"):
            first = self.table.head[route[0]]
            link = self._choose(switch, first, (flow, "answer")) ^ 1
        return dotted(self.plan.link_address(link) + (1 << 24) * self.answers.endswith("unlisted"))
