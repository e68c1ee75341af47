"""A few pumps joined in memory, or by sockets and with threads, and nothing else of an agent."""

import select
import socket
import time
from contextlib import ExitStack
from math import inf

import numpy as np

from timeweave.protocol.tuning import POLICY
from timeweave.pump.program import Builder
from timeweave.pump.pump import Buffers, Net, Pump, Route, Run
from timeweave.pump.tables import LANE_BYTES, RECEIVE, SEND

GROUP, TICK_S = 5, 0.005


def lane_to(host):
    return bytes([host]).ljust(LANE_BYTES, b"\0")


class Host:
    """Link k leads to host k."""

    def __init__(self, rig, number, count, threads):
        self.rig, self.number = rig, number
        self.pump = Pump(1, threads)
        self.net = Net(self.pump, count, count, POLICY)
        self.errors = []
        self.ahead_s = 0.0  # of its clock, if it has no threads
        self.pump.open_group(GROUP, 0, number, self.errors.append)
        self.pump.relay_room(1 << 30)
        self.far_ends = {}  # of connections in memory, by handle
        self.breaks = 0

    @staticmethod
    def way(*hosts):
        return b"".join(map(lane_to, hosts))

    def path(self, *hosts):
        return self.net.add_path(hosts[-1], hosts, self.way(*hosts), 0.0, 1e9)

    def start(
        self, builder, buffers, paths, step=0, tag=0, flags=0, window=inf, limit_s=inf, **packing
    ):
        """The run has `whole` and `lost`, which say whether it has reported that."""
        program = builder.build()
        windows = np.full(self.net.link_count, window)
        route = Route(np.resize(paths, len(program.sends)), np.zeros_like(windows), windows)
        views = Buffers([buffer.view(np.uint8).data for buffer in buffers])
        reports = (lambda name=name: setattr(run, name, True) for name in ("whole", "lost"))
        name = GROUP, step, tag, self.number
        run = Run(
            program, self.net, route, views, name, flags, (0, 1, limit_s), *reports, **packing
        )
        run.whole, run.lost = run.born_whole, False
        return run

    def dial(self, lane):
        far, name = self.rig.hosts[lane[0]], lane + bytes([self.number + 1])
        if self.rig.threads:
            near_end = socket.create_connection(self.rig.listener.getsockname())
            far_end = self.rig.listener.accept()[0]
            for end in near_end, far_end:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.pump.attach(lane, near_end.detach())
            far.pump.attach(name, far_end.detach())
        else:
            ours, theirs = self.pump.attach(lane), far.pump.attach(name)
            self.far_ends[ours], far.far_ends[theirs] = (far, theirs), (self, ours)

    def broken(self, handle, lane, cause):
        self.breaks += 1

    def output(self, handle):
        far, far_handle = self.far_ends[handle]
        while frames := self.pump.pull(handle):
            far.pump.push(far_handle, self.rig.tamper(self.number, frames))


class Rig(ExitStack):
    def __init__(self, count, threads):
        super().__init__()
        self.threads, self.now_s = threads, 0.0
        self.hosts = [Host(self, number, count, threads) for number in range(count)]
        self.tamper = lambda sender, frames: frames
        self.listener = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        for host in self.hosts:
            self.callback(host.pump.close)

    def turn(self):
        if self.threads:
            select.select([host.pump.doorbell for host in self.hosts], [], [], TICK_S)
        self.now_s += TICK_S
        for host in self.hosts:
            if not self.threads:
                host.pump.advance(self.now_s + host.ahead_s)
            host.pump.dispatch(host)

    def until(self, done):
        deadline = time.monotonic() + 30
        while not done():
            assert time.monotonic() < deadline
            self.turn()

    def linger(self):
        """Long enough for whatever can happen to happen."""
        for _ in range(20):
            self.turn()


def stream(kind, peer, size, frame_bytes):
    """A program that sends, or receives, one buffer in frames."""
    builder, starts = Builder(1), np.arange(0, size, frame_bytes)
    builder.segments(0, 0, size)
    place = {SEND: "source", RECEIVE: "target"}[kind]
    lengths = np.minimum(size - starts, frame_bytes)
    builder.rows(kind, lengths, peer=peer, key=starts, **{place: starts})
    return builder


def noise(size, seed=0):
    return np.frombuffer(np.random.default_rng(seed).bytes(size), np.uint8).copy()
