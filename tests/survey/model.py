"""A hashed fabric in arithmetic, which obeys a survey's orders. Flows share links fairly."""

from collections import Counter
from ipaddress import IPv4Address
from itertools import takewhile
from random import Random
from zlib import adler32

import msgspec
import numpy as np
from xxhash import xxh32_intdigest

from timeweave.model.routes import RouteTable
from timeweave.remote import survey as wire
from timeweave.remote.messages import Cluster, Registration
from timeweave.survey.run import Options, Survey


class Model:
    def __init__(self, truth, answers="link", dead=(), host_limit=np.inf, **quirks):
        """Switches answer by "link", by "exit", by "switch", or not at all."""
        self.hash, self.silent, self.old, self.mtus = "ports", (), (), {}
        self.no_tcp = self.no_udp = ()
        vars(self).update(quirks)
        self.random, self.datagrams = Random(0), Counter()
        self.truth, self.table, self.answers = truth, RouteTable(truth), answers
        self.dead, self.host_limit = set(dead), host_limit
        self.entries = {
            self.address(link): link
            for links in self.table.links_in[: len(truth.hosts)]
            for link in links
        }

    def address(self, link):
        head, tail = self.table.head[link], self.table.tail[link]
        if head < len(self.truth.hosts):  # a host keeps its addresses, wherever it is plugged in
            place = self.table.links_in[head].index(link)
            return f"10.{place}.{adler32(self.truth.names[head].encode()) % 251}.{head}"
        return (
            f"172.16.{head}.1"
            if self.answers == "switch"
            else str(IPv4Address("172.20.0.0") + 2 * link + (tail > head))
        )

    def survey(self, stated, **options):
        hosts = [host.name for host in self.truth.hosts]
        agents = [Registration(name, 1, self.sight(name).address, 7421) for name in hosts]
        cluster = stated and Cluster(1, msgspec.Raw(stated.to_json()), agents=agents)
        return Survey(self.send, cluster, Options(**options), lambda line: None).run()

    def sight(self, host):
        own = [self.address(link) for link in self.table.links_in[self.truth.index[host]]]
        return wire.Sight(
            own[0], 9, own, (5, 4) if host in self.old else (6, 1), self.datagrams[host]
        )

    def route(self, source, source_port, destination, port, salt=0):
        node, last = (self.table.tail[self.entries[each]] for each in (source, destination))
        paths, route = list(self.table.paths(node, last)), [self.entries[source] ^ 1]
        fields = source, destination, salt, self.hash != "no-ports" and (source_port, port)
        while node != last:
            links = sorted({path[len(route) - 1] for path in paths})
            seed = self.random.getrandbits(30) if self.hash == "unsteady" else node
            number = xxh32_intdigest(repr(fields).encode(), seed * (self.hash != "one-seed"))
            paths = [path for path in paths if path[len(route) - 1] == links[number % len(links)]]
            route.append(links[number % len(links)])
            node = self.table.head[route[-1]]
        return *route, self.entries[destination]

    def send(self, round_):
        if round_.everyone:
            return {host.name: self.sight(host.name) for host in self.truth.hosts}
        orders = round_.orders
        if all(isinstance(order, wire.Follow) for order in orders.values()):
            return {host: wire.Trails([*map(self.trail, o.flows)]) for host, o in orders.items()}
        shares = iter(self.share([flow for order in orders.values() for flow in order.flows]))
        return {
            host: wire.Deliveries([next(shares) for _ in o.flows]) for host, o in orders.items()
        }

    def trail(self, flow):
        route, back = self.route(*flow), self.route(*flow[2:], *flow[:2])
        source, *switches, target = (
            self.truth.names[node]
            for node in (self.table.tail[route[0]], *(self.table.head[k] for k in route))
        )
        if any(link >> 1 in self.dead for link in (*route, *back)):
            passed = takewhile(lambda link: self.answers and link >> 1 not in self.dead, route[:-1])
            return wire.Trail(None, [*map(self.address, passed), None])
        self.datagrams[target] += target not in self.no_udp
        if target in self.no_tcp:
            return wire.Trail(None, [None])
        links = list(route[:-1])
        if self.answers == "exit":  # the last switch hashes its answer onto any uplink
            links[-1] = self.route(*flow[2:], *flow[:2], salt=1)[1] ^ 1 if links[1:] else links[0]
        hops = []
        for link, switch in zip(links, switches, strict=True):
            if not self.answers or switch in self.silent or source in self.old:
                hops.append(None)
                break
            hops.append(self.address(link))
        mtu = min(self.mtus.get(node, 9000) for node in (source, *switches, target))
        round_trip_s = 2e-12 * int(self.truth.latency_ps[list(route)].sum())
        return wire.Trail(round_trip_s, hops, mtu, source in self.old)

    def share(self, flows):
        bond = self.truth.bond
        capacity, first = np.repeat(self.truth.rate / bond, bond), np.cumsum(bond) - bond
        crossing = np.zeros((len(capacity), len(flows)))
        for number, flow in enumerate(flows):
            for link in self.route(*flow):
                cable = xxh32_intdigest(repr(flow).encode(), link) % bond[link]
                crossing[first[link] + cable, number] = 1
        rate, growing = np.zeros(len(flows)), np.ones(len(flows), bool)
        while growing.any():
            users, left = crossing @ growing, capacity - crossing @ rate
            room = np.where(users > 0, left / np.maximum(users, 1), np.inf)
            rate[growing] += min(room.min(), self.host_limit - rate[growing].max())
            growing &= ~crossing[room.argmin()].astype(bool) & (rate < self.host_limit)
        return [wire.Delivery(each, each < self.host_limit) for each in rate.tolist()]
