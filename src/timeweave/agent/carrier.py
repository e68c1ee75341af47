"""Makes the UDP sockets on which the pump sends its datagrams, and hears what becomes of those.

The pump does all reading and writing: see pump/native/carrier.c. Its *doors* share the agent's port
with the sockets of `Packets`, and a filter in the kernel deals datagrams among them by the ticket.
"""

from __future__ import annotations

import asyncio
import ctypes
import errno
import logging
import secrets
import select
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from hashlib import blake2b
from math import ceil

from cachetools import TTLCache

from timeweave.agent.lanes import Place, unpack_lane
from timeweave.agent.probe import IP_RECVERR
from timeweave.agent.sockets import SO_TIMESTAMPNS
from timeweave.errors import TimeweaveError
from timeweave.protocol.datagrams import MAX_DATAGRAM_BYTES, UDP_IP_BYTES
from timeweave.pump.pump import Lane, Pump
from timeweave.remote.addressing import ANY
from timeweave.remote.locations import Flow

log = logging.getLogger(__name__)

SOURCE_PORTS = 64  # each is another hash to every peer
SPARE_PORTS = 16  # that must be free too, or it takes fewer
PORT_RANGE = "net.ipv4.ip_local_port_range"
BUFFER_BYTES = 32 << 20  # of all doors: a millisecond of the fastest ports
LEAST_DOORS, MOST_DOORS = 4, 64  # a card joins datagrams only for the doors' share of flows
ERRORS_BYTES = 16 << 10  # room at a source for a few ICMP messages, since nothing else comes there
KNOCK_GAP_S = 0.25  # between knocks at one peer that refuses datagrams
LEAST_MTU = 576
MARK_BYTES = 8  # of a probe, by which a late answer is not taken for the next one's

SO_SNDBUFFORCE, SO_RCVBUFFORCE, SO_ATTACH_REUSEPORT_CBPF = 32, 33, 51
IP_PKTINFO, IP_MTU_DISCOVER, IP_PMTUDISC_DO = 8, 10, 2
UDP_SEGMENT, UDP_GRO = 103, 104
TIME_EXCEEDED = 11
_ERROR = struct.Struct("=IxBxxI8x4s")  # sock_extended_err's errno, ICMP type and MTU; who says so


def ticket_of(key: bytes) -> bytes:
    """Like a connection's greeting, it proves that its sender knows the cluster's secret."""
    return blake2b(b"datagrams", key=key, digest_size=8).digest()


def _dealing(ticket: bytes, others: int, doors: int) -> bytes:
    """Classic BPF, which returns a socket's place among those that share the port.

    A sender's address and port choose among the doors, or else among the others before them.
    """
    word, half, length, keep, take, xor, times = 0x20, 0x28, 0x80, 0x07, 0x87, 0xAC, 0x24
    shift, rest, plus, if_equal, if_more, answer = 0x74, 0x94, 0x04, 0x15, 0x25, 0x16
    ip_header = 2**32 - 2**20

    def line(code: int, operand: int = 0, else_skip: int = 0) -> bytes:
        return struct.pack("HBBI", code, 0, else_skip, operand)

    sender = line(word, ip_header + 12), line(keep), line(half, ip_header + 20), line(xor)
    hashed = line(times, 0x9E3779B1), line(shift, 16), line(keep)
    is_long = line(length), line(if_more, 3, else_skip=6)
    has_ticket = line(word), line(if_equal, int.from_bytes(ticket[:4]), else_skip=4)
    a_door = line(take), line(rest, doors), line(plus, others), line(answer)
    another = line(take), line(rest, others), line(answer)
    return b"".join(sender + hashed + is_long + has_ticket + a_door + another)


def _enlarge(sock: socket.socket, option: int, forced: int, size: int) -> int:
    """Returns the bytes that it was granted."""
    try:
        sock.setsockopt(socket.SOL_SOCKET, forced, size)
    except PermissionError:
        sock.setsockopt(socket.SOL_SOCKET, option, size)
    return sock.getsockopt(socket.SOL_SOCKET, option) // 2


def _offloads(sock: socket.socket, option: int, value: int) -> bool:
    """Linux has had one since 4.18, and the other since 5.0."""
    try:
        sock.setsockopt(socket.SOL_UDP, option, value)
    except OSError:
        return False
    return True


def _log_narrowed(lane: Lane, datagram_bytes: int, bursts: bool) -> None:
    found = {"to": unpack_lane(lane).destination, "mtu": datagram_bytes + UDP_IP_BYTES}
    log.warning("a path drops long datagrams or bursts", extra=found | {"bursts": bursts})


class Carrier:
    def __init__(
        self,
        pump: Pump,
        place: Place,
        others: int,
        key: bytes,
        offloads: bool = True,
        advertised: str = ANY,
    ) -> None:
        """`others` sockets are bound to `place` already, and no more may be."""
        pump.on_narrowed, self._address = _log_narrowed, socket.inet_aton(advertised)
        self._pump, self._home, self._seed = pump, place[1], secrets.randbits(64)
        self._mtu = self._stated_mtu = 0
        self._doors: list[socket.socket] = []
        self._sources: dict[int, socket.socket] = {}  # by descriptor
        self._errors = select.epoll()  # libuv gives up a socket that has an error
        self._knocked: TTLCache[Place, bool] = TTLCache(4096, KNOCK_GAP_S)
        self._probes: dict[tuple[int, Place], tuple[bytes, asyncio.Future[str]]] = {}
        ticket = ticket_of(key)
        try:
            wanted = ceil(BUFFER_BYTES / self._add_door(place, offloads))
            while len(self._doors) < min(max(wanted, LEAST_DOORS), MOST_DOORS):
                self._add_door(place, offloads)
            program = ctypes.create_string_buffer(_dealing(ticket, others, len(self._doors)))
            described = struct.pack("HP", len(program) // 8, ctypes.addressof(program))
            self._doors[0].setsockopt(socket.SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, described)
            self._add_sources(place[0])
        except OSError as error:
            self.close()
            raise TimeweaveError(f"cannot open UDP sockets for data: {error.strerror}") from error
        segments = offloads and _offloads(self._doors[0], UDP_SEGMENT, 0)
        pump.carry(ticket, [door.fileno() for door in self._doors], list(self._sources), segments)

    def start(self, on_refused: Callable[[Place], None]) -> None:
        """Call back when nothing takes datagrams at a peer's place."""
        self._on_refused = on_refused
        asyncio.get_running_loop().add_reader(self._errors.fileno(), self._hear_errors)

    def close(self) -> None:
        """After the pump."""
        for sock in (*self._doors, *self._sources.values()):
            sock.close()
        self._errors.close()

    def state_mtu(self, mtu: int) -> None:
        """The cluster's. Datagrams stay smaller if a path has been found to need that."""
        if mtu != self._stated_mtu:
            self._stated_mtu = mtu
            self._use(mtu)

    def _use(self, mtu: int) -> None:
        self._mtu, datagram_bytes = mtu, min(mtu - UDP_IP_BYTES, MAX_DATAGRAM_BYTES)
        sizes = datagram_bytes, MAX_DATAGRAM_BYTES
        self._pump.spray(self._seed, *sizes, SOURCE_PORTS, self._home, self._address)

    def _add_door(self, place: Place, offloads: bool) -> int:
        self._doors.append(door := socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
        door.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        door.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        door.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
        _offloads(door, UDP_GRO, offloads)
        door.bind(place)
        return _enlarge(door, socket.SO_RCVBUF, SO_RCVBUFFORCE, BUFFER_BYTES // LEAST_DOORS)

    def _add_sources(self, address: str) -> None:
        """Where ephemeral ports are few, it leaves half of them to others."""
        try:
            for _ in range(SOURCE_PORTS + SPARE_PORTS):
                self._add_source(address)
            kept = SOURCE_PORTS
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            if not (kept := len(self._sources) // 2):  # which counts the one that failed
                raise OSError(error.errno, f"no port of {PORT_RANGE} is free") from error
            log.warning(f"{PORT_RANGE} leaves few source ports for data", extra={"ports": kept})
        while len(self._sources) > kept:
            self._sources.popitem()[1].close()

    def _add_source(self, address: str) -> None:
        source = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._sources[source.fileno()] = source
        source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, ERRORS_BYTES)
        source.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
        source.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
        _enlarge(source, socket.SO_SNDBUF, SO_SNDBUFFORCE, BUFFER_BYTES // LEAST_DOORS)
        source.bind((address, 0))
        self._errors.register(source, select.EPOLLERR | select.EPOLLET)

    async def probe(self, flow: Flow, hops: int, wait_s: float) -> str | None:
        """The address of the switch `hops` links along a way, if that answers. Raises OSError.

        The flow's source port is the pump's number for it.
        """
        sources = list(self._sources.values())
        source, target = sources[flow.source_port % len(sources)], flow[2:]
        key, mark = (source.fileno(), target), secrets.token_bytes(MARK_BYTES)
        while key in self._probes:  # from another address, which an answer does not tell
            await asyncio.sleep(wait_s)
        notes = [
            (socket.IPPROTO_IP, socket.IP_TTL, struct.pack("i", hops)),
            (socket.IPPROTO_IP, IP_PKTINFO, struct.pack("4x4s4x", socket.inet_aton(flow.source))),
        ]
        try:
            source.sendmsg([mark], notes, 0, target)
        except OSError:  # which may have been an earlier datagram's
            source.sendmsg([mark], notes, 0, target)
        self._probes[key] = mark, (answer := asyncio.get_running_loop().create_future())
        try:
            await asyncio.wait([answer], timeout=wait_s)
        finally:
            del self._probes[key]
        return answer.result() if answer.done() else None

    def _hear_errors(self) -> None:
        for descriptor, _ in self._errors.poll(0):
            with suppress(BlockingIOError):
                while True:
                    self._hear(self._sources[descriptor])

    def _hear(self, source: socket.socket) -> None:
        quoted, notes, _, target = source.recvmsg(MARK_BYTES, 256, socket.MSG_ERRQUEUE)
        cause, kind, mtu, teller = _ERROR.unpack_from(notes[0][2])
        if cause == errno.EMSGSIZE and LEAST_MTU <= mtu < self._mtu:
            log.warning("a path's MTU is below the cluster's", extra={"to": target[0], "mtu": mtu})
            self._use(mtu)
        elif cause == errno.ECONNREFUSED and target not in self._knocked:
            self._knocked[target] = True
            self._on_refused(target)
        elif kind == TIME_EXCEEDED and (probe := self._probes.get((source.fileno(), target))):
            mark, answer = probe
            if mark.startswith(quoted) and not answer.done():  # some switches quote only ports
                answer.set_result(socket.inet_ntoa(teller))
