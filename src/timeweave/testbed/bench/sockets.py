"""All-to-all baselines on plain TCP sockets, with no timetable.

- `ecmp` and `weighted` send everything at once, on one connection a pair; the switches hash.
- `pairwise` sends to host i + k and receives from host i - k, for one k after another.
- `spray` splits each pair's bytes evenly over its routes.
- `adaptive` starts as `spray`, and after each step moves bytes to the routes that finished first.
"""

from __future__ import annotations

import select
import socket
import struct
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.testbed.bench.messages import Endpoints, Spec
from timeweave.testbed.bench.senders import Baseline, Outcome

HEADER = struct.Struct("<QQ")  # the offset and the length of a connection's share of its block
GREETING = struct.Struct("<I")
SETUP_S = 300
STALL_S = 120
LEAST_SHARE = 0.02  # a route keeps some bytes, so that its recovery is noticed


class Wiring(msgspec.Struct):
    """One host's connections; the conductor writes a file for each."""

    listen: str
    outgoing: list[list[Endpoints]]  # for each host
    incoming: int


@dataclass(eq=False)
class Flow:
    """One direction of one connection, and what is left of its part in this step."""

    socket: socket.socket
    peer: int
    sends: bool
    share: float = 1.0
    header: bytearray = field(default_factory=lambda: bytearray(HEADER.size))
    left: list[memoryview] = field(default_factory=list)
    has_header: bool = False
    acknowledged_s: float = 0.0


class SocketSender(Baseline):
    def __init__(self, spec: Spec, host: str, folder: Path) -> None:
        super().__init__(spec, host)
        self._kind = spec.sender
        wiring = msgspec.json.decode((folder / f"{self.index}.json").read_bytes(), type=Wiring)
        with (
            socket.create_server((wiring.listen, 0), backlog=4096) as listener,
            ThreadPoolExecutor(9) as threads,
        ):
            listener.settimeout(SETUP_S)
            (folder / f"{self.index}.port").symlink_to(str(listener.getsockname()[1]))
            accepted = threads.submit(lambda: [_accept(listener) for _ in range(wiring.incoming)])
            order = [(self.index + shift) % self.size for shift in range(1, self.size)]
            dialled = [
                threads.submit(self._dial, folder, peer, ends, 1 / len(wiring.outgoing[peer]))
                for peer in order
                for ends in wiring.outgoing[peer]
            ]
            self._flows = [each.result() for each in dialled] + accepted.result()
        self._to: dict[int, list[Flow]] = {peer: [] for peer in order}
        self._from: dict[int, list[Flow]] = {peer: [] for peer in order}
        for flow in self._flows:
            flow.socket.setblocking(False)
            flow.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            (self._to if flow.sends else self._from)[flow.peer].append(flow)
        self._epoll = select.epoll()
        self._blocks: list[np.ndarray] = []
        self._data_done_s = 0.0

    def _dial(self, folder: Path, peer: int, ends: Endpoints, share: float) -> Flow:
        port_link, deadline = folder / f"{peer}.port", time.monotonic() + SETUP_S
        while not port_link.is_symlink() and time.monotonic() < deadline:
            time.sleep(0.1)
        target = ends[1], int(port_link.readlink().name)
        connection = socket.create_connection(target, SETUP_S, (ends[0], 0))
        connection.sendall(GREETING.pack(self.index))
        return Flow(connection, peer, sends=True, share=share)

    def run(self) -> Outcome:
        payload, start_s = self.payload, time.monotonic()
        blocks = np.split(payload.datas[0], np.cumsum(payload.sent[0])[:-1])
        self._blocks = np.split(payload.outs[0], np.cumsum(payload.expected[0])[:-1])
        self._blocks[self.index][:] = blocks[self.index]
        for peer, flows in self._to.items():
            start, taken, block = 0, 0.0, blocks[peer].data
            for flow in flows:
                taken += flow.share
                end = len(block) if flow is flows[-1] else min(int(taken * len(block)), len(block))
                flow.left = [memoryview(HEADER.pack(start, end - start)), block[start:end]]
                start = end
        self._data_done_s = time.monotonic()
        if self._kind == "pairwise":
            for peer, flows in self._to.items():
                self._drive(flows + self._from[(2 * self.index - peer) % self.size])
        else:
            self._drive(self._flows)
        if self._kind == "adaptive":
            self._learn(start_s)
        return Outcome(self._data_done_s)

    def _drive(self, flows: Sequence[Flow]) -> None:
        waiting = {}
        for flow in flows:
            if not flow.sends:
                flow.left, flow.has_header = [memoryview(flow.header)], False
            if events := self._advance(flow) if flow.sends else select.EPOLLIN:
                waiting[flow.socket.fileno()] = flow, events
                self._epoll.register(flow.socket, events)
        while waiting:
            if not (ready := self._epoll.poll(STALL_S)):
                raise TimeweaveError(f"nothing moved for {STALL_S} s")
            for descriptor, _ in ready:
                flow, before = waiting[descriptor]
                if not (events := self._advance(flow)):
                    self._epoll.unregister(descriptor)
                    del waiting[descriptor]
                elif events != before:
                    self._epoll.modify(descriptor, events)
                    waiting[descriptor] = flow, events

    def _advance(self, flow: Flow) -> int:
        """Move what can be moved. Returns the event to wait for, or 0 when the flow is done."""
        try:
            if flow.sends and not flow.left:
                flow.socket.recv(1)
                flow.acknowledged_s = time.monotonic()
                return 0
            while flow.left:
                if flow.sends:
                    moved = flow.socket.sendmsg(flow.left)
                elif not (moved := flow.socket.recv_into(flow.left[0])):
                    raise TimeweaveError(f"host number {flow.peer} closed its connection")
                while flow.left and moved >= len(flow.left[0]):
                    moved -= len(flow.left.pop(0))
                if flow.left:
                    flow.left[0] = flow.left[0][moved:]
                    break
                if not flow.sends and not flow.has_header:
                    offset, length = HEADER.unpack(flow.header)
                    flow.left = [self._blocks[flow.peer].data[offset : offset + length]][:length]
                    flow.has_header = True
        except BlockingIOError:
            return select.EPOLLOUT if flow.sends and flow.left else select.EPOLLIN
        if flow.left:
            return select.EPOLLOUT if flow.sends else select.EPOLLIN
        self._data_done_s = time.monotonic()  # waiting for acknowledgements is not counted
        if self._kind != "adaptive":
            return 0
        if flow.sends:
            return select.EPOLLIN
        flow.socket.send(b"\0")
        return 0

    def _learn(self, start_s: float) -> None:
        for flows in self._to.values():
            weights = [flow.share / (flow.acknowledged_s - start_s) ** 0.5 for flow in flows]
            weights = [max(weight, LEAST_SHARE * max(weights)) for weight in weights]
            for flow, weight in zip(flows, weights, strict=True):
                flow.share = weight / sum(weights)


def _accept(listener: socket.socket) -> Flow:
    connection, _ = listener.accept()
    (peer,) = GREETING.unpack(connection.recv(GREETING.size, socket.MSG_WAITALL))
    return Flow(connection, peer, sends=False)
