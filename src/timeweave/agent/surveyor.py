"""An agent's part in `timeweave survey`, on plain sockets to the port that jobs use."""

from __future__ import annotations

import asyncio
import fcntl
import os
import re
import socket
import struct
import termios
import threading
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from timeweave.agent.probe import NAMELESS, bound_socket, probe
from timeweave.agent.sockets import GREETING_BYTES, prefer_reno
from timeweave.agent.threads import crew, start_thread
from timeweave.errors import TimeweaveError
from timeweave.remote import survey
from timeweave.remote.addressing import interfaces
from timeweave.remote.locations import Flow
from timeweave.remote.messages import Registration

Ask = Callable[[survey.Poll], Awaitable[survey.Task]]

RETRY_S = 1.0
GREETING = b"twsurvey".ljust(GREETING_BYTES)  # opens its connections, and is its datagram
MAX_SWITCHES = 12  # on a route
TRIES = 4
AT_ONCE, GAP_S = 4, 1.05  # flows from one address: Linux answers it 6 times, then once a second
LOOKS = 10  # at a flooding socket, while it is counted
BUSY = 0.3  # of the time; an end that is at work for longer may itself be the limit
QUEUED_SEGMENTS = 3  # a receiver delays its acknowledgement of fewer
ETHERNET_BYTES, TCP_IP_BYTES, TIMESTAMP_BYTES = 14, 40, 12
ACK_POLL_S = 0.02
_ZEROS = bytes(1 << 20)
_TCP_INFO = struct.Struct("5xB10xI4xII36xI48xQ16xII24xQ8xI")


class _Info(NamedTuple):
    options: int  # the lowest bit is for timestamps
    segment_bytes: int  # of a full one
    in_flight: int  # segments
    out_of_order: int  # of those, the ones that have arrived
    round_trip_us: int
    acknowledged_bytes: int
    unsent_bytes: int
    least_round_trip_us: int
    receiver_limited_us: int
    delivered: int  # segments, in order or not

    @property
    def header_bytes(self) -> int:
        return TCP_IP_BYTES + TIMESTAMP_BYTES * (self.options & 1)

    @property
    def arrived_bytes(self) -> int:
        return self.acknowledged_bytes + self.out_of_order * self.segment_bytes

    @property
    def is_queued(self) -> bool:
        return self.round_trip_us > 2 * self.least_round_trip_us


class Surveyor:
    def __init__(self, ask: Ask, agent: Registration) -> None:
        self._ask, self._agent = ask, agent
        self.busy, self._datagrams = False, 0
        self.shares_a_port: Callable[[], bool] = lambda: False
        self._room = threading.Semaphore(4 * survey.MAX_FLOWS)

    def on_connection(self, sock: socket.socket) -> None:
        """Takes one that began with GREETING."""
        if self.busy and self._room.acquire(blocking=False):
            taken = socket.socket(fileno=sock.detach())
            if not start_thread(partial(self._discard, taken)):
                taken.close()
                self._room.release()

    def hears(self, datagram: bytes) -> bool:
        """Whether it is a survey's."""
        self._datagrams += self.busy and datagram == GREETING
        return datagram == GREETING

    async def serve(self) -> None:
        """Carry out orders until the survey ends, or the controllers no longer know of it."""
        try:
            await self._take_part()
        finally:
            self.busy, self._datagrams = False, 0

    async def _take_part(self) -> None:
        poll, heard_s = survey.Poll(self._agent.host), time.monotonic()
        while time.monotonic() < heard_s + survey.IDLE_S:
            try:
                task = await self._ask(poll)
            except TimeweaveError:
                await asyncio.sleep(RETRY_S)
                continue
            if task.state == "ended":
                return
            poll.finding = None
            if task.order:
                poll = survey.Poll(self._agent.host, task.round, await self._obey(task.order))
            if task.state == "running":
                heard_s = time.monotonic()

    async def _obey(self, order: survey.Order) -> survey.Finding:
        try:
            if isinstance(order, survey.Look):
                return self._look()
            flows = order.flows[: survey.MAX_FLOWS]
            if isinstance(order, survey.Flood):
                return await crew.run(_flood, flows, order.ramp_s, order.count_s)
            places: Counter[str] = Counter()
            trails = []
            for flow in flows:
                places[flow.source] += 1
                trails.append(_follow(flow, order, GAP_S * max(places[flow.source] - AT_ONCE, 0)))
            return survey.Trails(await asyncio.gather(*trails))
        except (OSError, ValueError, OverflowError, RuntimeError) as error:
            return survey.Trouble(str(error))

    def _look(self) -> survey.Sight:
        self.busy = True
        addresses = [str(each.ip) for each in interfaces().values()]
        major, minor = map(int, re.findall(r"\d+", os.uname().release)[:2])
        agent = self._agent
        seen = addresses, (major, minor), self._datagrams, self.shares_a_port()
        return survey.Sight(agent.address, agent.port, *seen)

    def _discard(self, sock: socket.socket) -> None:
        nowhere = bytearray(len(_ZEROS))
        with sock, suppress(OSError):
            sock.settimeout(survey.IDLE_S)
            while sock.recv_into(nowhere, 0, socket.MSG_TRUNC) and self.busy:
                pass
        self._room.release()


async def _follow(flow: Flow, order: survey.Follow, delay_s: float) -> survey.Trail:
    await asyncio.sleep(delay_s)
    trail = survey.Trail(None, [])
    with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as sock:
        sock.bind((flow.source, 0))
        sock.sendto(GREETING, flow[2:])
    for _ in range(2):
        with suppress(OSError), bound_socket(flow) as sock:
            began_s = time.monotonic()
            await asyncio.wait_for(
                asyncio.get_running_loop().sock_connect(sock, flow[2:]), order.wait_s
            )
            taken_s = time.monotonic() - began_s
            trail.round_trip_s = min(trail.round_trip_s or taken_s, taken_s)
            trail.mtu = trail.mtu or await _packet_bytes(sock, TRIES * order.wait_s)
    while len(trail.hops) < MAX_SWITCHES:  # even if it is dead, to show how far it gets
        address = None
        for _ in range(TRIES):
            with suppress(OSError):
                if address := await probe(flow, len(trail.hops) + 1, order.wait_s):
                    break
        if address == flow.destination:
            return trail
        if address is None or address == NAMELESS:
            trail.is_nameless = address == NAMELESS
            break
        trail.hops.append(address)
    trail.hops.append(None)
    return trail


async def _packet_bytes(sock: socket.socket, wait_s: float) -> int:
    """Of the largest packets that arrive, once TCP has heard of any limit; 0 if they vanish."""
    sock.sendall(GREETING.ljust(_info(sock).segment_bytes))
    for _ in range(int(wait_s / ACK_POLL_S)):
        await asyncio.sleep(ACK_POLL_S)
        if not any(fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4))):  # all is acknowledged
            info = _info(sock)
            return info.segment_bytes + info.header_bytes
    return 0


def _flood(flows: list[Flow], ramp_s: float, count_s: float) -> survey.Deliveries:
    """Other hosts start at the same moment, so it sends on for a while after it has counted."""
    with ExitStack() as stack:
        socks = [stack.enter_context(bound_socket(flow)) for flow in flows]
        threads = []
        for sock, flow in zip(socks, flows, strict=True):
            # Reno fills the bottleneck's queue, where others would back off before it is full.
            prefer_reno(sock)
            sock.setblocking(True)
            (thread := threading.Thread(target=_pour, args=(sock, flow), daemon=True)).start()
            stack.callback(_stop, sock, thread)
            threads.append(thread)
        time.sleep(ramp_s)
        looks, times_s, busy_s = [], [], [-_busy_s(thread) for thread in threads]
        for _ in range(LOOKS + 1):
            times_s.append(time.monotonic())
            looks.append([_info(sock) for sock in socks])
            time.sleep(count_s / LOOKS)
        busy_s = [before + _busy_s(thread) for before, thread in zip(busy_s, threads, strict=True)]
    taken_s = times_s[-1] - times_s[0]
    return survey.Deliveries(
        [_delivery(seen, busy, taken_s) for busy, *seen in zip(busy_s, *looks, strict=True)]
    )


def _pour(sock: socket.socket, flow: Flow) -> None:
    with suppress(OSError):
        sock.connect(flow[2:])
        sock.sendall(GREETING)
        while True:
            sock.sendall(_ZEROS)


def _stop(sock: socket.socket, thread: threading.Thread) -> None:
    while thread.is_alive():
        with suppress(OSError):
            sock.shutdown(socket.SHUT_RDWR)
        thread.join(0.1)


def _busy_s(thread: threading.Thread) -> float:
    """How long it has run, or waited for a processor."""
    with suppress(OSError):  # it has ended
        times_ns = Path(f"/proc/self/task/{thread.native_id}/schedstat").read_text().split()
        return sum(map(int, times_ns[:2])) / 1e9
    return 0.0


def _info(sock: socket.socket) -> _Info:
    return _Info(
        *_TCP_INFO.unpack(sock.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO.size))
    )


def _delivery(seen: list[_Info], busy_s: float, taken_s: float) -> survey.Delivery:
    first, last = seen[0], seen[-1]
    # Segments that end at the edge of the receiver's window are not full, so counting segments
    # overstates a load. Counting bytes understates it, by those that TCP sent twice needlessly.
    segments = (last.delivered - first.delivered) % 2**32
    headers = segments * (last.header_bytes + ETHERNET_BYTES)
    counts = max(last.arrived_bytes - first.arrived_bytes, 0), segments * last.segment_bytes
    least, most = sorted((count + headers) / taken_s for count in counts)
    # On a slow link, a socket's whole buffer may be waiting in the switch.
    had_more = sum(k.unsent_bytes > 0 or k.is_queued for k in seen) >= LOOKS
    # So may the receiver's whole window, which then says nothing of how fast it reads.
    in_switch = sum(k.is_queued and k.in_flight >= QUEUED_SEGMENTS for k in seen) >= LOOKS
    unread_s = 0 if in_switch else (last.receiver_limited_us - first.receiver_limited_us) / 1e6
    had_time = max(busy_s, unread_s) < BUSY * taken_s
    return survey.Delivery(least, had_more and had_time and least > 0, most - least)
