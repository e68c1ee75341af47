"""Measures a testbed's network from inside, with sockets borrowed from its hosts."""

import select
import socket
import statistics
import sys
import threading
import time
from contextlib import ExitStack

from timeweave.model.addresses import AddressPlan
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

# A socket stays in the namespace where it was made, whoever holds it.
LENDER = """
import socket, sys
with socket.socket(socket.AF_UNIX) as home:
    home.connect(sys.argv[1])
    made = [socket.socket(type=int(sys.argv[2])) for _ in range(int(sys.argv[3]))]
    socket.send_fds(home, [b"."], [each.fileno() for each in made])
"""


def two_racks(gbps=40.0, latency_us=2.0):
    """Hosts a and b under one leaf, c and d under another, and two spines."""
    links = [Link(host, leaf, 100, latency_us) for host, leaf in zip("abcd", "LLMM", strict=True)]
    links += [Link(leaf, spine, gbps, 1.5 * latency_us) for leaf in "LM" for spine in "ST"]
    return Topology(
        tuple(Host(name, 2) for name in "abcd"), tuple(links), tuple(map(Switch, "LMST"))
    )


class Meter(ExitStack):
    def __init__(self, bed: api.Testbed):
        super().__init__()
        self.bed = bed
        self.topology = bed.topology
        self.plan = AddressPlan(self.topology, bed.describe().address_base)
        self._spare = {}

    def route(self, *names):
        topology = self.topology
        ends = topology.index[names[0]], topology.index[names[-1]]
        return next(
            route
            for route in self.plan.table.routes(*ends)
            if tuple(topology.names[topology.head[link]] for link in route) == names[1:]
        )

    def bound(self, host, address, kind=socket.SOCK_DGRAM):
        if not self._spare.get((host, kind)):
            self._spare[host, kind] = self._borrow(host, kind)
        borrowed = self._spare[host, kind].pop()
        borrowed.bind((address, 0))
        borrowed.settimeout(10)
        return borrowed

    def _borrow(self, host, kind, count=32):
        path = self.bed.folder / "lender"
        path.unlink(missing_ok=True)
        with socket.socket(socket.AF_UNIX) as home:
            home.bind(str(path))
            home.listen()
            command = [sys.executable, "-S", "-c", LENDER, str(path), str(int(kind)), str(count)]
            with self.bed.launch(command, hosts=[host], per_host=True), home.accept()[0] as lender:
                fds = socket.recv_fds(lender, 1, count)[1]
        return [self.enter_context(socket.socket(fileno=fd)) for fd in fds]

    def pair(self, way, kind=socket.SOCK_DGRAM):
        """Connected sockets at the ends of a route, or of the plain path between two hosts."""
        if isinstance(way[0], str):
            hosts, addresses = way, [self.bed.addresses[host] for host in way]
        else:
            nodes = self.topology.tail[way[0]], self.topology.head[way[-1]]
            hosts, addresses = [self.topology.names[n] for n in nodes], self.plan.endpoints(way)
        near, far = (self.bound(*end, kind) for end in zip(hosts, addresses, strict=True))
        if kind == socket.SOCK_DGRAM:
            near.connect(far.getsockname())
            far.connect(near.getsockname())
            return near, far
        far.listen()
        near.connect(far.getsockname())
        return near, self.enter_context(far.accept()[0])

    def round_trip_s(self, way):
        near, far = self.pair(way)
        times = []
        for _ in range(15):
            start = time.monotonic()
            near.send(b".")
            far.send(far.recv(1))
            near.recv(1)
            times.append(time.monotonic() - start)
        return min(times)

    def bytes_per_s(self, way, size):
        """TCP's rate once it has got going: the median over eight parts of a transfer."""
        near, far = self.pair(way, socket.SOCK_STREAM)
        near.settimeout(60)
        # A window that no queue overflows with: after a loss, bytes are delivered in lumps.
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
        sender = threading.Thread(target=near.sendall, args=(bytes(size),))
        sender.start()
        marks, received = [], 0
        while received < size:
            received += len(far.recv(1 << 20))
            if received >= len(marks) * size / 8:
                marks.append((received, time.monotonic()))
        sender.join()
        return statistics.median(
            (marks[i + 1][0] - marks[i][0]) / (marks[i + 1][1] - marks[i][1])
            for i in range(len(marks) - 1)
        )


def arrivals(pairs, wait_s=0.4):
    """Whether a datagram from each pair's first socket reaches its second."""
    for near, _ in pairs:
        near.send(b".")
    silent, deadline = {far for _, far in pairs}, time.monotonic() + wait_s
    while silent and (left_s := deadline - time.monotonic()) > 0:
        for far in select.select(silent, [], [], left_s)[0]:
            far.recv(1)
            silent.remove(far)
    return [far not in silent for _, far in pairs]
