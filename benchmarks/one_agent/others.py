"""The other hosts, in one process: their connections and datagrams, and each step's frames."""

from __future__ import annotations

import gc
import heapq
import os
import select
import socket
from collections.abc import Callable
from itertools import count
from multiprocessing.connection import Connection
from time import monotonic
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from benchmarks.one_agent import mirror
from benchmarks.one_agent.addresses import ADDRESS, OTHERS_PORT, PORT, VERSION, host_at, lane_to
from benchmarks.one_agent.agreement import Members, Root
from benchmarks.one_agent.scene import Scene
from benchmarks.one_agent.steering import Coordinator, Reporters
from timeweave.agent import sockets
from timeweave.agent.lanes import unpack_lane
from timeweave.protocol import datagrams, node
from timeweave.protocol.exchange import tables
from timeweave.protocol.exchange.compiled import frame_tag
from timeweave.pump.library import HASH
from timeweave.pump.tables import LANE_BYTES
from timeweave.remote.statedir import StateDir

BUFFER_BYTES = 4 << 20
IP_PKTINFO = 8


class Outcome(NamedTuple):
    first_s: float
    whole_s: float
    end_s: float  # when the last of them could return
    wrong: int
    connections: int
    repeated: int  # frames


class Others:
    """Each script has a method `on_KIND` for the datagrams that it answers, and hooks for a step:
    `arm`, `begin` at the real host's first byte, and `whole` at its last.
    """

    def __init__(self, scene: Scene, state: StateDir, pipe: Connection) -> None:
        self.scene, self._pipe, self._key = scene, pipe, state.key("data")[:32]
        self.library, self.own = mirror.library(), scene.compiled(scene.real)
        self.call = scene.call(scene.real)
        self.group, self.step, self.open = self.call.roster.id, -1, False
        self.lanes = [lane_to(host, scene.real) for host in range(scene.hosts)]
        self.serials, self._assembly = count(1), datagrams.Assembly()
        self._timers: list[tuple[float, int, Callable[[], object]]] = []
        seed, threads = int.from_bytes(state.key("checksum")[:8]), len(os.sched_getaffinity(0))
        self._bell = self.library.mirror_start(HASH, seed, self.group, scene.real, threads)
        self._listener = socket.create_server(("", OTHERS_PORT), backlog=4096)
        sockets.tune(self._listener)
        self._udp = socket.socket(type=socket.SOCK_DGRAM)
        self._udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        self._udp.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
        self._udp.bind(("", OTHERS_PORT))
        self._lines = self._dial()
        self._scripts = [
            (Members if scene.case.role == "root" else Root)(self),
            (Reporters if scene.case.role == "coordinator" else Coordinator)(self),
        ]

    def at(self, time_s: float, action: Callable[[], object]) -> None:
        heapq.heappush(self._timers, (time_s, next(self.serials), action))

    def seal(self, message: Struct) -> bytes:
        return datagrams.seal(b"", datagrams.encode(message), self._key)

    def send(self, sealed: bytes) -> None:
        self._udp.sendto(sealed, (ADDRESS, PORT))

    def post(self, message: Struct) -> None:
        for body in datagrams.pieces(datagrams.encode(message), self.lanes[0]):
            self.send(datagrams.seal(b"", body, self._key))

    def end(self) -> None:
        self.open, times_s = False, map(mirror.time_s, ("first", "whole"))
        counts = mirror.count("wrong"), self._lines, mirror.count("repeated")
        self._pipe.send(Outcome(*times_s, monotonic(), *counts))

    def serve(self) -> None:
        gc.disable()
        self._pipe.send(None)
        actions = {
            self._pipe: lambda: self._arm(self._pipe.recv()),
            self._listener: self._accept,
            self._udp: self._read,
            self._bell: self._progress,
        }
        while True:
            wait_s = max(self._timers[0][0] - monotonic(), 0) if self._timers else 1
            for ready in select.select(list(actions), [], [], wait_s)[0]:
                actions[ready]()
            if self._timers and self._timers[0][0] <= monotonic():
                heapq.heappop(self._timers)[2]()

    def _dial(self) -> int:
        edges = self.scene.part.receives.rows
        for path, peer in dict(edges[["path", "peer"]].tolist()).items():
            sock = socket.socket()
            sockets.tune(sock)
            sock.setblocking(True)
            sock.connect((ADDRESS, PORT))
            sock.sendall(sockets.greeting(self.lanes[peer] + (path + 1).to_bytes(8), self._key))
            self.library.mirror_add(path, sock.detach(), peer, False)
        return len(self.scene.part.receives.paths)

    def _accept(self) -> None:
        sock = self._listener.accept()[0]
        peer = host_at(socket.inet_aton(sock.getsockname()[0]))
        self.library.mirror_add(self._lines, sock.detach(), peer, True)
        self._lines += 1

    def _read(self) -> None:
        for _ in range(self.scene.hosts):
            try:
                data, notes, *_ = self._udp.recvmsg(1 << 16, 64, socket.MSG_DONTWAIT)
            except BlockingIOError:
                return
            way, body = datagrams.unseal(data, self._key)
            address = socket.inet_aton(unpack_lane(way[-LANE_BYTES:]).destination) if way else b""
            message = node.decode(body)
            if isinstance(message, datagrams.Piece):
                if not (body := self._assembly.add(message)):
                    continue
                message = node.decode(body)
            self._tell(f"on_{type(message).__name__}", host_at(address or notes[0][2][8:]), message)

    def _tell(self, name: str, *arguments: object) -> None:
        for script in self._scripts:
            if method := getattr(script, name, None):
                method(*arguments)

    def _arm(self, step: int) -> None:
        scene, own = self.scene, self.own
        counts, edges, summary = scene.counts(step), scene.part.receives.rows, scene.part.summary
        sent, got = counts.reshape(2, scene.ranks, scene.hosts, scene.ranks).sum(axis=(1, 3))
        frames = tables.cut(*tables.fitted(edges, got[edges["peer"]]), summary.frame_bytes)
        rows = np.zeros(len(frames.edge), mirror.FRAME)
        rows["due"], rows["key"] = tables.due(edges, frames, summary), frames.start
        rows["length"], rows["line"] = frames.units, edges["path"][frames.edge]
        rows = self._rows = rows[np.argsort(rows["due"], kind="stable")]
        by_line = np.argsort(rows["line"], kind="stable")
        rows["next"][by_line[:-1]] = by_line[1:]
        if scene.case.varying:
            self.call = scene.call(scene.real, counts)
        self.tag = frame_tag(VERSION, self.call.signature)
        table = rows.ctypes.data, len(rows), sent[scene.others].sum()
        self.library.mirror_arm(step, self.tag, *table, own.lead, scene.speed, own.unconfirmed)
        self.step, self.open, self._passed = step, True, set()
        self._tell("arm")
        self._pipe.send(None)

    def _progress(self) -> None:
        os.eventfd_read(self._bell)
        for name, hook in ("first", "begin"), ("whole", "whole"):
            if self.open and mirror.time_s(name) and name not in self._passed:
                self._passed.add(name)
                self._tell(hook)
