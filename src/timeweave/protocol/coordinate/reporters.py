"""The hosts that report to one agent, which is their gatherer or the coordinator itself.

All that the loop does for each host is done here: their reports become a digest, and a bulletin
becomes their advice.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from math import inf
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh32_intdigest

from timeweave.protocol import tuning
from timeweave.protocol.advice import (
    BY_LINK,
    Bulletin,
    Counted,
    Deal,
    Doing,
    Message,
    Pace,
    Report,
    Standing,
    link_type,
    pack,
    unpack,
)
from timeweave.protocol.coordinate.bundles import leaders_of
from timeweave.protocol.coordinate.columns import (
    PART_BITS,
    PART_MASK,
    distinct,
    flow_key,
    starts_of,
)
from timeweave.protocol.coordinate.digests import (
    DELAY,
    HEARD,
    MOVED,
    PACE,
    SEAT,
    Digest,
    sum_counts,
)
from timeweave.protocol.coordinate.rounds import MOVED_BYTES
from timeweave.protocol.fabric import Fabric, Way
from timeweave.pump.tables import COUNT

OVERTAKEN = 32  # a report's counts are of use until so many later ones have come
MOST_LOST = 100
CLOCK_DRIFT = 1e-4
RESTART_S = 10.0  # a clock that jumps by more is that of an agent which has started again
LONGEST_S = 1e6
USUAL = Standing()


def clock_offset_s(offset_s: float, known_s: float, since_s: float) -> float:
    """A message may have waited, so the least offset counts, with its drift since it was seen."""
    return min(offset_s, known_s + CLOCK_DRIFT * since_s)


@dataclass(slots=True)
class Reporter:
    report: Report
    heard_s: float
    offset_s: float  # this clock less its own
    lost: int = 0  # of its reports, just before this one; -1 if this one was taken for lost
    missing: frozenset[int] = frozenset()  # the serials of its latest such reports

    @property
    def sent_s(self) -> float:
        return self.report.sent_s + self.offset_s


@dataclass
class Wanted:
    """What the coordinator wants of a digest."""

    summed: bool = False  # one row for each link, since it must cross the network
    watched: bytes | None = None  # the only links to count, if any
    sampled: float = 1.0
    held: dict[int, set[int]] = field(default_factory=dict)  # by host: its loads that may stay out


class Reporters:
    def __init__(self, fabric: Fabric, me: int, post: Callable[[Way | None, Message], None]):
        self._fabric, self._me, self._post = fabric, me, post
        self.wanted = Wanted()
        self._hosts: dict[int, Reporter] = {}
        self.fresh: list[Reporter] = []  # since the last digest
        self._passed: dict[int, set[int]] = {}  # by host: the names of the loads in its last seats
        # By flow and host: what dealing has moved, and until when that holds.
        self._moved: dict[int, dict[int, tuple[bytes, float]]] = {}
        self._flows_s: dict[int, float] = {}  # when each of those flows was last told of
        self._quiet_s = 0.0

    def note(self, report: Report, arrived_s: float) -> bool:
        """False if a later one has come."""
        host = Reporter(report, arrived_s, arrived_s - report.flight_s - report.sent_s)
        known, serial = self._hosts.get(report.host), report.frames.serial
        if known and abs(host.offset_s - known.offset_s) < RESTART_S:
            if report.sent_s <= known.report.sent_s:
                if serial in known.missing:  # later ones took a quicker way; its counts are news
                    known.missing -= {serial}
                    self.fresh.append(replace(known, report=report, lost=-1))
                return False
            host.offset_s = clock_offset_s(host.offset_s, known.offset_s, arrived_s - known.heard_s)
        host.lost = max(serial - known.report.frames.serial - 1, 0) if known else 0
        if known and (host.lost or known.missing):
            missing = *known.missing, *range(serial - min(host.lost, OVERTAKEN), serial)
            host.missing = frozenset(each for each in missing if each >= serial - OVERTAKEN)
        self._hosts[report.host] = host
        self.fresh.append(host)
        for doing in report.doing:
            self._note_moved(report.host, doing, arrived_s)
        return True

    def forget(self, hosts: Iterable[int]) -> None:
        """They now report to another."""
        gone = {host for host in hosts if self._hosts.pop(host, None)}
        for by_host in self._moved.values() if gone else ():
            for host in gone.intersection(by_host):
                del by_host[host]

    def digest(self, now: float) -> Digest:
        fresh, self.fresh = self.fresh, []
        latest = [host for host in fresh if host.lost >= 0]
        return Digest(
            *(self._me, now),
            self._heard(fresh, now),
            *self._seats(latest, now),
            *self._moves(now),
            *self._counts(fresh, now),
            *self._samples(latest, now),
            b"".join([host.report.frames.units for host in fresh]),
            b"".join([host.report.frames.unit_links for host in fresh]),
        )

    def advise(self, bulletin: Bulletin, gatherer_of: Callable[[int], int]) -> Iterator[None]:
        """It pauses wherever a long list of hosts may give way to other callbacks."""
        common, self._quiet_s = bulletin.advice, bulletin.quiet_s
        rows = np.frombuffer(bulletin.paces, PACE).tolist()
        paces: dict[int, tuple[Any, ...]] = {
            key: (*it, Deal(deal), free or None, held_s or None)
            for key, *it, deal, free, held_s in rows
        }
        heard, lacking = (
            set(np.frombuffer(hosts, np.int32).tolist())
            for hosts in (bulletin.heard, bulletin.lacking)
        )
        for number in heard & self._passed.keys():
            self.wanted.held[number] = set() if number in lacking else self._passed[number]
        since_s = common.at_s - bulletin.quiet_s
        hosts = [(i, h) for i, h in self._hosts.items() if h.heard_s > since_s or i in heard]
        for count, (number, host) in enumerate(hosts, 1):
            if not count % tuning.WHOLE_HOSTS:
                yield
            flows = ((doing.flow, paces.get(flow_key(doing.flow))) for doing in host.report.doing)
            advice = msgspec.structs.replace(
                common,
                at_s=common.at_s - host.offset_s,
                heard=number in heard,
                paces=[Pace(flow, *pace) for flow, pace in flows if pace],
                gatherer=gatherer_of(number),
            )
            self._post(host.report.way_back, advice)

    def _note_moved(self, host: int, doing: Doing, arrived_s: float) -> None:
        """A host that falls silent with frames to send has likely turned to another gatherer."""
        until_s = inf if doing.position == inf else arrived_s + self._quiet_s + tuning.SILENT_S
        self._moved.setdefault(doing.flow, {})[host] = doing.moved, until_s
        self._flows_s[doing.flow] = arrived_s

    def _named(self, links: np.ndarray) -> np.ndarray:
        return links if self._fabric.knows_routes else leaders_of(self._fabric)[links]

    def _heard(self, hosts: list[Reporter], now: float) -> bytes:
        most, rows = Counted.ALL if self.wanted.watched is None else Counted.WATCHED, []
        for host in hosts:
            report, frames, sent_s = host.report, host.report.frames, host.sent_s
            left_s = -1.0
            for doing in report.doing:
                if doing.position < 1:
                    left_s = max(left_s, (1 - doing.position) / max(doing.speed, 1 / LONGEST_S))
            times_s = now - sent_s, host.heard_s - sent_s, report.round_trip_s, report.stall_s
            state = left_s, frames.noise_s, frames.waiting_bytes
            flags: tuple[int, ...] = min(frames.counted, most), frames.lossy, bool(frames.units)
            flags += report.strays, report.is_urgent
            rows.append((report.host, *times_s, *state, min(host.lost, MOST_LOST), *flags))
        return np.array(rows, HEARD).tobytes()

    def _seats(self, hosts: list[Reporter], now: float) -> tuple[bytes, bytes]:
        rows, loads = [], []
        for host in hosts:
            number, age_s = host.report.host, now - host.sent_s
            held = self.wanted.held.get(number, ())
            passed = self._passed[number] = set()
            for doing in host.report.doing:
                tag = xxh32_intdigest(doing.load, doing.flow % 2**32)
                passed.add(tag)
                loads.append(b"" if tag in held else doing.load)
                what = flow_key(doing.flow) | number, doing.step, doing.hosts, doing.job
                where = age_s, doing.position, doing.speed, doing.span_s
                load = bool(doing.moved), tag, -1 if tag in held else len(doing.load)
                claim = doing.standing or USUAL
                rows.append((*what, doing.weight, *where, doing.dealt, *claim, *load))
        seats = np.array(rows, SEAT)
        if self._fabric.knows_routes or not any(loads):
            return seats.tobytes(), b"".join(loads)
        sizes, data = self._summed(loads)
        seats["load_bytes"] = np.minimum(seats["load_bytes"], sizes)
        return seats.tobytes(), data

    def _moves(self, now: float) -> tuple[bytes, bytes]:
        """Across the network, flows take turns at a digest's room."""
        flows, tables = [], []
        for flow, heard_s in list(self._flows_s.items()):
            if now > heard_s + self._quiet_s + tuning.SILENT_S:
                del self._flows_s[flow], self._moved[flow]
                continue
            own = [moved for moved, until_s in self._moved[flow].values() if now < until_s]
            flows.append(flow)
            tables.append(b"".join(own))
        sizes, data = np.array(list(map(len, tables)), int), b"".join(tables)
        if self.wanted.summed and data:
            sizes, data = self._summed(tables)
            sizes = sizes[starts_of(sizes) < MOVED_BYTES]
            for flow in (flows := flows[: len(sizes)]):
                self._flows_s[flow] = self._flows_s.pop(flow)
        moves = np.empty(len(flows), MOVED)
        moves["key"], moves["bytes"] = [flow_key(flow) | self._me for flow in flows], sizes
        return moves.tobytes(), data[: sizes.sum()]

    def _summed(self, tables: list[bytes]) -> tuple[np.ndarray, bytes]:
        """The same tables with one row for a link or a bundle: their sizes, and all end to end."""
        links, values = unpack(b"".join(tables))
        owners = np.arange(len(tables)).repeat([len(it) // BY_LINK.itemsize for it in tables])
        keys, which = np.unique(owners << PART_BITS | self._named(links), return_inverse=True)
        values = np.bincount(which, values)
        keys, values = keys[abs(values) >= 1], values[abs(values) >= 1]
        sizes = np.bincount(keys >> PART_BITS, None, len(tables)) * BY_LINK.itemsize
        return sizes, pack(keys & PART_MASK, values)

    def _counts(self, hosts: list[Reporter], now: float) -> tuple[bytes, bytes]:
        tables = [host.report.frames.counts for host in hosts]
        rows = np.frombuffer(bytearray().join(tables), COUNT)
        sizes = [len(table) // COUNT.itemsize for table in tables]
        ages_s = np.repeat([now - host.sent_s for host in hosts], sizes)
        senders = np.repeat([host.report.host for host in hosts], sizes)
        for name in "sent_s", "entry_s", "exit_s":
            rows[name] -= ages_s
        if self.wanted.watched is not None:
            watched = np.frombuffer(self.wanted.watched, np.int32)
            kept = np.flatnonzero(np.isin(rows["link"], watched, kind="table"))
            rows, senders = rows.take(kept), senders[kept]
        links = rows["link"]
        shared = distinct(links[self._fabric.topology.tail[links] != senders]).astype(np.int32)
        return (sum_counts(rows) if self.wanted.summed else rows).tobytes(), shared.tobytes()

    def _samples(self, hosts: list[Reporter], now: float) -> tuple[bytes, bytes]:
        frames = [host.report.frames for host in hosts]
        paths = [path for each in frames for path in each.paths]
        runs = [n for each in frames for n in (len(each.paths) - each.overdue, each.overdue)]
        samples = np.empty(len(paths), DELAY)
        samples["delay_s"] = np.frombuffer(b"".join([each.delays_s for each in frames]), np.float32)
        samples["arrived"] = np.repeat([True, False] * len(frames), runs)
        if self.wanted.sampled < 1:
            draws = (np.arange(len(paths)) + now * 1e3) * tuning.GOLDEN % 1
            kept = np.flatnonzero(draws < self.wanted.sampled)
            samples, paths = samples.take(kept), [paths[place] for place in kept.tolist()]
        width = link_type(len(self._fabric.rate)).itemsize
        samples["hops"] = np.fromiter(map(len, paths), np.int64, len(paths)) // width
        return samples.tobytes(), b"".join(paths)
