"""The pump's interface. One thread uses it, and no method blocks for longer than one frame."""

from __future__ import annotations

import ctypes
import struct
from array import array
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import count
from math import inf
from typing import NamedTuple, Protocol, cast

import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.pump.library import (
    HASH,
    Policy,
    Progress,
    Summary,
    address_of,
    native,
    require_memory,
)
from timeweave.pump.limits import CODEC, LIMITS
from timeweave.pump.program import Program
from timeweave.pump.tables import (
    COUNT,
    GAUGED,
    LANE_BYTES,
    LOGGED,
    MOST_GAUGED,
    NAME_BYTES,
    SAMPLE,
    SAMPLES,
    SPARES,
    UNANSWERED,
    Flags,
)

Lane = bytes  # names one route's connection; only whoever dials can read it

_WHOLE, _LOST, _DIAL, _BROKEN, _OUTPUT, _STARVED, _NARROWED = range(7)
_EVENT = struct.Struct(f"Qii{NAME_BYTES}s4x")
_ROUTE = struct.Struct("PPPPd")
_SPRAYING = struct.Struct("Qiiii4s4x")
_TALLY, _TALLIES = struct.Struct("4s4xqqq"), 1024
_PACKING = struct.Struct("Pd")
_START = struct.Struct(f"QQIIqddd{_ROUTE.size}sP{_PACKING.size}s")
_DIALLED = bytes(NAME_BYTES - LANE_BYTES)
_FED = int(Flags.FED)
_MOST_LINKS = 1 << 24
_MOST_EVENTS, _MOST_RECORDS, _PULL_BYTES = 256, 8192, 5 << 20
# Pumps take turns with these, as each is read before the next call.
_unanswered = np.empty(_MOST_RECORDS, UNANSWERED)
_UNANSWERED_AT, _NONE = _unanswered.ctypes.data, _unanswered[:0]
_samples = np.empty(SAMPLES, SAMPLE)
_SAMPLES_AT = _samples.ctypes.data
_whole = (ctypes.c_int * 1)()
_pulled = np.empty(_PULL_BYTES, np.uint8)


class Burst(NamedTuple):
    """Datagrams end to end, of which all but the last have `datagram_bytes`."""

    lane: Lane
    port: int  # which of the sender's source ports
    data: bytes
    datagram_bytes: int


class Transport(Protocol):
    """Whoever makes a pump's connections."""

    def dial(self, lane: Lane) -> None:
        """Answer with `attach` or `reset`, now or soon."""

    def broken(self, handle: int, lane: Lane | None, cause: int) -> None:
        """A connection has ended, with this errno. It has a lane if this host dialled it."""

    def output(self, handle: int) -> None:
        """A connection in memory has bytes. It gets no more until `pull` has taken them all.

        A handle of 0 stands for datagrams, which `pull_burst` takes.
        """


def _lane(lane: Lane) -> Lane:
    if len(lane) != LANE_BYTES:
        raise TimeweaveError(f"a lane has {LANE_BYTES} bytes, not {len(lane)}")
    return lane


class _Closed:
    def __get__(self, handle: object, kind: type) -> None:
        if handle is not None:
            raise TimeweaveError(f"the {kind.__name__.lower()} is closed")


class _Handle:
    """Owns something in C. Calls reach that only through `address`, which `close` takes away."""

    address = cast(int, _Closed())  # an open handle's own hides this one

    @property
    def closed(self) -> bool:
        return "address" not in vars(self)


class Pump(_Handle):
    def __init__(self, seed: int, threads: int) -> None:
        """With no threads it has no sockets or clock either: see `advance`, `push` and `pull`."""
        self.address = native.pump_new(HASH, seed, threads, LIMITS)
        if not self.address:
            raise TimeweaveError("the pump cannot start: too few descriptors or threads")
        native.pump_codec(self.address, ctypes.byref(CODEC))
        self.threads, self.sprays = threads, False
        self.doorbell: int = native.pump_doorbell(self.address)  # readable: call `dispatch`
        # A hint to the thread that watches the doorbell: a short step goes on, or has just ended.
        self.stay_awake: Callable[[bool], None] = lambda _: None
        # Hears the longest datagram that a lane has been found to take, and whether in bursts.
        self.on_narrowed: Callable[[Lane, int, bool], None] = lambda *_: None
        # Fills a buffer with events. Whoever starts runs from C takes its own out here.
        self.collect: Callable[[object, int], int] = self._collect
        self.runs: dict[int, Run] = {}
        self._on_error: dict[int, Callable[[Exception], None] | None] = {}  # by group
        self.nets: set[Net] = set()
        self.serials = count(1)
        self._events = ctypes.create_string_buffer(_MOST_EVENTS * _EVENT.size)
        self._event_bytes = memoryview(self._events)

    def close(self) -> None:
        """End its threads, connections, nets and runs. It ignores all later calls on its runs."""
        for net in list(self.nets):
            net.close()
        if not self.closed:
            native.pump_free(vars(self).pop("address"))

    def allow_threads(self, count: int) -> None:
        """Raise the most that it may have."""
        self.threads = native.pump_allow_threads(self.address, count)

    def _collect(self, events: object, most: int) -> int:
        return native.pump_events(self.address, events, most)

    def dispatch(self, transport: Transport) -> bool:
        """Hand on the events that wait. False if there were none."""
        found = self.collect(self._events, _MOST_EVENTS)
        # A copy: if a handler raises, CPython's collector can crash on an iterator over a view.
        events = _EVENT.iter_unpack(self._event_bytes[: found * _EVENT.size].tobytes())
        for subject, kind, cause, name in events:
            if kind <= _LOST:
                if run := self.runs.get(subject):
                    (run.on_lost if kind == _LOST else run.on_whole)()
            elif kind == _DIAL:
                transport.dial(name[:LANE_BYTES])
            elif kind == _BROKEN:
                lane = name[:LANE_BYTES] if name.endswith(_DIALLED) else None
                transport.broken(subject, lane, cause)
            elif kind == _OUTPUT:
                transport.output(subject)
            elif kind == _NARROWED:
                self.on_narrowed(name[:LANE_BYTES], subject, bool(cause))
            elif on_error := self._on_error.get(subject):
                on_error(MemoryError("its agent has too little memory for this call"))
        return bool(found)

    def attach(self, name: bytes, fd: int = -1, greeting: bytes = b"") -> int:
        """Hand over a socket, or make a connection in memory. Returns its handle.

        The name is its lane, followed by the dialler's incarnation if that is another host.
        """
        name = name.ljust(NAME_BYTES, b"\0")
        return native.pump_attach(self.address, name, fd, greeting, len(greeting))

    def open(self, lane: Lane, prod: bool = False) -> None:
        """Connect a lane. A prod finds out whether its far end still knows the connection."""
        native.pump_open(self.address, _lane(lane), prod)

    def silent_s(self, lane: Lane) -> float:
        """How long a lane that owes answers has given none; infinite if it owes none."""
        return native.pump_silent_s(self.address, _lane(lane))

    def reset(self, name: bytes, cause: int = 0) -> None:
        """Drop a connection. The frames on it are lost."""
        native.pump_reset(self.address, name.ljust(NAME_BYTES, b"\0"), cause)

    def spray(
        self,
        seed: int,
        datagram_bytes: int,
        burst_bytes: int,
        ports: int,
        home: int = 0,
        address: bytes = b"",
    ) -> None:
        """Let its nets send frames as datagrams. native/pump.h explains the numbers."""
        given = _SPRAYING.pack(seed, datagram_bytes, burst_bytes, ports, home, address)
        if not native.pump_spray(self.address, given):
            raise TimeweaveError(
                f"datagrams of {datagram_bytes} bytes cannot leave in bursts of {burst_bytes} "
                f"from {ports} ports"
            )
        self.sprays = True

    def carry(
        self, ticket: bytes, doors: Sequence[int], sources: Sequence[int], segments: bool
    ) -> None:
        """Its datagrams come and go by these sockets, which must outlive it."""
        sockets = [
            it for each in (doors, sources) for it in (array("i", each).tobytes(), len(each))
        ]
        if not native.pump_carry(self.address, *struct.unpack("Q", ticket), *sockets, segments):
            raise TimeweaveError("the pump cannot take these sockets for its datagrams")

    def tallies(self) -> list[tuple[bytes, int, int, int]]:
        """Since the last call, by own address: packets sent and lost, and damaged frames."""
        room = ctypes.create_string_buffer(_TALLIES * _TALLY.size)
        count = native.pump_tallies(self.address, room)
        return list(_TALLY.iter_unpack(room.raw[: count * _TALLY.size]))

    def allow_ports(self, lane: Lane, ports: int) -> None:
        """Datagrams between its addresses take the source ports with these bits; any, if 0."""
        native.pump_spray_ports(self.address, _lane(lane), ports)

    def relay_room(self, room_bytes: int = -1) -> int:
        """Set how much it may hold for other hosts, if given. Returns how much it holds."""
        return native.pump_relay_room(self.address, room_bytes)

    def open_group(
        self,
        group: int,
        first_step: int,
        position: int,
        on_error: Callable[[Exception], None] | None = None,
        window: int = 0,
    ) -> None:
        """`on_error` hears of a run that has been refused memory, and so will never be whole."""
        self._on_error[group] = on_error
        native.pump_group(self.address, group, first_step, position, window)

    def close_group(self, group: int) -> None:
        self._on_error.pop(group, None)
        if not self.closed:
            native.pump_group_close(self.address, group)

    def advance(self, now_s: float) -> float:
        """Set the clock, and do all that can be done. Returns when more can."""
        return native.pump_advance(self.address, now_s)

    def push(self, handle: int, data: bytes) -> None:
        native.pump_push(self.address, handle, data, len(data))

    def pull(self, handle: int) -> bytes:
        """One or more whole frames; empty if none wait."""
        length = native.pump_pull(self.address, handle, _pulled.ctypes.data, _PULL_BYTES)
        return _pulled[:length].tobytes()

    def push_burst(self, back: Lane, data: bytes, datagram_bytes: int = 0) -> None:
        """Datagrams end to end, or by default one. `back` is the lane to their sender."""
        native.pump_push_burst(self.address, _lane(back), data, len(data), datagram_bytes)

    def pull_burst(self) -> Burst | None:
        way, size = ctypes.create_string_buffer(LANE_BYTES + 1), ctypes.c_int64()
        length = native.pump_pull_burst(self.address, way, _pulled.ctypes.data, ctypes.byref(size))
        if not length:
            return None
        return Burst(way.raw[:-1], way.raw[-1], _pulled[:length].tobytes(), size.value)


class Net(_Handle):
    """One fabric's paths, with the bytes in flight on each of its links."""

    def __init__(self, pump: Pump, link_count: int, host_count: int, policy: Policy) -> None:
        self.pump, self.link_count, self.host_count = pump, link_count, host_count
        if not 0 <= min(link_count, host_count) <= max(link_count, host_count) <= _MOST_LINKS:
            raise TimeweaveError(f"no net has {link_count} links and {host_count} hosts")
        require_memory(link_count + host_count)
        self.address = native.pump_net(pump.address, link_count, host_count, ctypes.byref(policy))
        pump.nets.add(self)

    def close(self) -> None:
        """Stops its runs. One that was started from C must have been stopped or taken over."""
        for run in [run for run in self.pump.runs.values() if run.net is self]:
            run.stop(retire=False)
        if not self.closed:
            if not native.pump_net_free(self.pump.address, self.address):
                raise TimeweaveError("a net cannot close while a run has it")
            self.pump.nets.remove(self)
            del vars(self)["address"]

    def set_ports(self, ports: Sequence[bool]) -> None:
        """Says which links lead to hosts, so that each leg of a path is timed by itself."""
        native.pump_net_ports(self.pump.address, self.address, bytes(ports), len(ports))

    def add_path(
        self, host: int, links: Sequence[int], way: bytes, latency_s: float, bytes_per_s: float
    ) -> int:
        """`way` is the path's lanes end to end, and `host` is where they lead."""
        packed = struct.pack(f"{len(links)}i", *links)
        shape = packed, len(links), way, len(way) // LANE_BYTES, latency_s, bytes_per_s
        number = native.pump_path(self.pump.address, self.address, host, *shape)
        if number < 0:
            raise TimeweaveError("a path is too long, or leaves its fabric")
        return number

    def readdress(self, number: int, way: bytes) -> None:
        """A host on this path has a new address. Open runs follow, and so do their resends."""
        given = number, way, len(way) // LANE_BYTES
        if not native.pump_path_lanes(self.pump.address, self.address, *given):
            raise TimeweaveError("a path keeps its number of lanes")

    def spray(self, sprays: bool) -> bool:
        """Whether frames travel as datagrams from now on, which they can if the pump `sprays`."""
        return bool(native.pump_net_spray(self.pump.address, self.address, sprays))

    def set_ends(self, host: int, numbers: Sequence[int], leaf: int) -> None:
        """Direct datagrams to a host may take the ports of any of these paths."""
        packed, net = struct.pack(f"{len(numbers)}i", *numbers), (self.pump.address, self.address)
        if not native.pump_net_ends(*net, host, packed, len(numbers), leaf):
            raise TimeweaveError("a host's ends are a few paths that go straight to it")

    def greet(self, number: int) -> None:
        """Try a way along a path, ahead of its first datagrams."""
        native.pump_greet(self.pump.address, self.address, number)

    def share_sheaf(self, number: int, like: int, packet_bytes: int) -> None:
        """A long path's frames will leave by the sheaf of path `like`, which may be itself."""
        if not native.pump_net_sheaf(self.pump.address, self.address, number, like, packet_bytes):
            raise TimeweaveError("only long paths that go straight to one host can share a sheaf")

    def make_twins(self, numbers: Sequence[int]) -> None:
        """These paths have the same links. They will share their frames, by their delays."""
        packed = struct.pack(f"{len(numbers)}i", *numbers)
        if not native.pump_net_twins(self.pump.address, self.address, packed, len(numbers)):
            raise TimeweaveError("only distinct paths along the same links can be twins, and once")

    def summary(self) -> tuple[np.ndarray, np.ndarray, Summary]:
        """Since the last call: a COUNT for each link that was crossed, and SAMPLEs of frames."""
        counts, summary = np.empty(self.link_count, COUNT), Summary()
        room = counts.ctypes.data, _SAMPLES_AT, ctypes.byref(summary)
        native.pump_summary(self.pump.address, self.address, *room)
        return counts[: summary.counts], _samples[: summary.samples].copy(), summary

    def gauged(self) -> np.ndarray:
        """A GAUGED sample of its datagrams since the last call."""
        units = np.empty(MOST_GAUGED, GAUGED)
        return units[: native.pump_gauged(self.pump.address, self.address, address_of(units))]

    def crossed_s(self, link: int) -> float:
        """When a frame across this link was last acknowledged."""
        return native.pump_crossed_s(self.pump.address, self.address, link)


class Route:
    """Where a run's frames go, as native/pump.h describes it. None of its arrays may change."""

    def __init__(
        self,
        paths: np.ndarray,
        shares: np.ndarray,
        windows: np.ndarray,
        spares: np.ndarray | None = None,
        most_turn_s: float = 0.0,
    ) -> None:
        self.paths = np.ascontiguousarray(paths, np.int32).ravel()
        self.shares = np.ascontiguousarray(shares, np.float32).ravel()
        self.windows = np.ascontiguousarray(windows, np.float32).ravel()
        self.spares = None if spares is None else np.ascontiguousarray(spares, np.int32).ravel()
        arrays = self.paths, self.shares, self.windows, self.spares
        addresses = [0 if each is None else address_of(each) for each in arrays]
        self.packed, self._most_turn_s = _ROUTE.pack(*addresses, most_turn_s), most_turn_s
        self._narrowed: dict[float, Route] = {}

    def narrowed(self, share: float, link_count: int) -> Route:
        """The same with that share of each link's window. Relays' credits stay whole."""
        if share not in self._narrowed:
            windows = self.windows.copy()
            windows[:link_count] *= share
            rest = self.spares, self._most_turn_s
            self._narrowed[share] = Route(self.paths, self.shares, windows, *rest)
        return self._narrowed[share]


class Buffers:
    """Memory that stays where it is for as long as this lives."""

    def __init__(self, buffers: Sequence[memoryview], feeds: Sequence[memoryview] = ()) -> None:
        """`feeds` has one for each buffer as an input, and then as an output. Any may be empty."""
        if len(feeds) not in (0, 2 * len(buffers)):
            raise TimeweaveError("a step's feeds do not fit its buffers")
        self._buffers = *buffers, *feeds
        self._places, self.flags = array("q"), _FED if feeds else 0
        for buffer in self._buffers:
            self._places.extend((address_of(buffer) if buffer else 0, len(buffer)))
        self.count, self.address = len(buffers), self._places.buffer_info()[0]


@dataclass(eq=False)
class Begun:
    """A run that was started from C, until a Run takes it over."""

    address: int | None
    serial: int  # from 2^31 on
    sends: int
    is_whole: bool
    has_lost_frames: bool
    memory: object  # that it reads

    def stop(self, pump: Pump) -> None:
        if self.address and not pump.closed:
            native.pump_stop(pump.address, self.address, None, False)
        self.address = None


class Run:
    """One replay of a program. Frames match only runs of the same group, step and tag."""

    def __init__(
        self,
        program: Program,
        net: Net,
        route: Route,
        buffers: Buffers,
        name: tuple[int, int, int, int],  # group, step, tag, and this host's position
        flags: int,
        pace: tuple[float, float, float],  # position, speed and limit
        on_whole: Callable[[], None],
        on_lost: Callable[[], None],
        scarce: np.ndarray | None = None,
        ratio: float = 1.0,
        begun: Begun | None = None,
    ) -> None:
        """It packs the frames that cross links marked in `scarce`. `ratio` is as in `expect`."""
        pump = self._pump = net.pump
        self.program, self.net, self._buffers = program, net, buffers
        self.on_whole, self.on_lost = on_whole, on_lost
        self.route = self._checked(route)
        require_memory(len(program.rows))
        self._serial = next(pump.serials) % 2**31
        if scarce is not None and (scarce.dtype != bool or scarce.shape != (net.link_count,)):
            raise TimeweaveError("a step's scarce links do not fit its net")
        self._scarce, self._scarce_at = scarce, 0 if scarce is None else address_of(scarce)
        flags, packing = flags & ~_FED | buffers.flags, _PACKING.pack(self._scarce_at, ratio)
        start = _START.pack(*name, flags, *pace, route.packed, buffers.address, packing)
        self.start, self._begun = start, begun
        if begun and begun.sends == len(program.sends):
            self._address, begun.address, self._serial = begun.address, None, begun.serial
            _whole[0] = begun.is_whole
            self.reroute(route)
        else:
            fits = buffers.count == program.buffer_count and not begun
            self._address = fits and native.pump_start(
                pump.address, program.address, net.address, start, self._serial, _whole
            )
        if not self._address:
            raise TimeweaveError("a step's tables do not fit its buffers")
        pump.runs[self._serial] = self
        self.born_whole = bool(_whole[0])  # then `on_whole` is never called
        self.resends = 0  # set when it stops

    def _checked(self, route: Route) -> Route:
        net, sizes = self.net, (len(route.paths), len(route.shares), len(route.windows))
        spares_fit = route.spares is None or len(route.spares) == SPARES * net.host_count
        if sizes != (len(self.program.sends), net.link_count, net.link_count) or not spares_fit:
            raise TimeweaveError("a step's routes do not fit its tables")
        return route

    def _call(self, function: Callable[..., int], *arguments: object) -> int:
        return function(self._pump.address, self._address, *arguments) if self._address else 0

    def pace(self, speed: float, limit_s: float = inf, shift_s: float = 0.0) -> None:
        """Go on at `speed` seconds of the timetable a second, up to its `limit_s`."""
        self._call(native.pump_pace, shift_s, speed, limit_s)

    def halt(self, halts: bool) -> None:
        """While it is halted it only resends, even if other frames are due."""
        self._call(native.pump_halt, halts)

    def expect(self, ratio: float) -> None:
        """Its pace counts on frames that pack to this share. It slows while they are larger."""
        self._call(native.pump_pack, _PACKING.pack(self._scarce_at, ratio))

    def reroute(self, route: Route) -> None:
        """For the sends that have not left."""
        if self._call(native.pump_route, self._checked(route).packed):
            self.route = route

    def unanswered(self, age_s: float) -> np.ndarray:
        """The frames that are lost or this old. The connections of the latter are prodded."""
        found = self._call(native.pump_unanswered, age_s, _UNANSWERED_AT, _MOST_RECORDS)
        return _unanswered[:found].copy() if found else _NONE

    def tie(self, patience_s: float) -> None:
        """Its sends all go alone once those that relays hold have had no answer for this long."""
        self._call(native.pump_tie, patience_s)

    def resend(self, rows: np.ndarray, paths: np.ndarray) -> None:
        rows, paths = map(partial(np.ascontiguousarray, dtype=np.int32), (rows, paths))
        if rows.shape != paths.shape or rows.ndim != 1:
            raise TimeweaveError("each row to resend needs one path")
        self._call(native.pump_resend, rows.ctypes.data, paths.ctypes.data, len(rows))

    def copy(self, row: int, path: int) -> None:
        """Send an unanswered frame once more, whatever the windows. Its last try goes on too."""
        self._call(native.pump_copy, row, path)

    def progress(self) -> Progress:
        progress = Progress()
        self._call(native.pump_progress, ctypes.byref(progress))
        return progress

    def kept(self) -> np.ndarray:
        """The rows that now hold a partial sum."""
        holds = np.zeros(len(self.program.rows), bool)
        self._call(native.pump_kept, holds.ctypes.data)
        return self.program.rows[holds]

    def stop(self, retire: bool) -> bytes:
        """Returns once its buffers are no longer touched, with a LOGGED record for each send.

        If `retire`, later frames of its step are acknowledged and dropped.
        """
        log = bytes(len(self.program.sends) * LOGGED.itemsize)
        if self._address:
            self.resends = self._call(native.pump_stop, log, retire)
            del self._pump.runs[self._serial], self._buffers, self.on_whole, self.on_lost
        self._address = None
        return log
