"""Tells a peer that is cut off from one whose connection only starves at a full queue.

Neither acknowledges a frame. But TCP backs off for many seconds, while datagrams that keep coming
soon find room in the queue. So a host whose step is slow sends itself probes, out and back along
the paths of its unanswered frames. A connection starves only if they return, and all late. If they
are lost or return at once, or if only the small ones return, something else stops the frames.
A full queue drops large packets too, so their loss counts only if as many bytes return in pieces.
A way that is too thin for probes can show no queue, so there any deafness counts.

Resends and copies would keep a long queue full, and each dropped connection would lose what it had
sent of a frame, so in a call that crawls the peer's frames are then left to TCP.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from heapq import nlargest
from math import inf

from msgspec.structs import replace

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.context import Context
from timeweave.protocol.agree.messages import Probe
from timeweave.protocol.exchange.experts.instalments import AnyStep
from timeweave.protocol.fabric import Way
from timeweave.protocol.liveness import timing

PROMPT_S = 0.1  # a queue that delays a probe by less starves no connection
OWN_LOSSES = 4
OUTSIDERS = 3  # that a host probes at once, if its group has no third
PROBED_PEERS = 2  # at a time
LARGE_GAP_S = 1.25  # the least between two large probes
LARGE_SHARE = 0.25  # of a way's rate, that those of all hosts may take
LOSS_S, LARGE_LOSS_S = 1.0, 3.0  # of deafness, that each probe in vain is evidence for
LARGE_AFTER_S = 6.0  # they take much of a slow link, and most connections have their turn sooner
PIECES_AFTER, PIECES_BACK = 3, 2  # large ones in vain, before those are sent; how many must return


@dataclass
class _Tries:
    """Those in a row that have not explained a peer's deafness."""

    since_s: float = -inf
    count: int = 0

    def unproven_s(self, deaf_s: float, now: float) -> float:
        return min(deaf_s, now - self.since_s)

    def cut_s(self, deaf_s: float, now: float, each_s: float) -> float:
        for_s = self.unproven_s(deaf_s, now)
        is_shown = timing.WARN_S < min(for_s, limits.DEAF_S) <= self.count * each_s
        return for_s if is_shown else 0.0


class _Deaf:
    def __init__(self) -> None:
        self.small, self.large = _Tries(), _Tries()
        self.prompt_s = -inf  # when the latest probe that met no queue was due
        self.queued_s = -inf  # when the latest returned, if it had met a long one
        self.has_room = False  # a small one has returned since the last large one left
        self.large_s = -inf  # when that was
        self.is_thin = False  # frames need all of its way
        self.in_pieces = 0  # that have returned since a large one last did

    def cut_s(self, deaf_s: float, now: float) -> float:
        if self.is_thin:
            return deaf_s
        is_for_size = self.in_pieces >= PIECES_BACK or now < self.prompt_s + limits.PAUSE_S
        large_s = self.large.cut_s(deaf_s, now, LARGE_LOSS_S) if is_for_size else 0.0
        return max(self.small.cut_s(deaf_s, now, LOSS_S), large_s)


class Cuts:
    """Peers are named by their positions."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._deaf: defaultdict[int, _Deaf] = defaultdict(_Deaf)
        self._next_s = -inf
        self._own = _Tries()  # large ones to other hosts, to tell which end is at fault

    @property
    def is_own_fault(self) -> bool:
        return self._own.count > OWN_LOSSES

    def on_probe(self, probe: Probe, arrived_s: float) -> None:
        if probe.peer == self._context.roster.me:
            if probe.padding:
                self._own = _Tries(arrived_s)
            elif self._own.since_s == -inf:
                self._own.count += 1
            return
        deaf, due_s = self._deaf[probe.peer], probe.due_s
        if probe.is_in_pieces:
            deaf.in_pieces += due_s > deaf.large.since_s
            return
        if probe.padding:
            deaf.large, deaf.in_pieces = _Tries(max(deaf.large.since_s, due_s)), 0
            return
        deaf.queued_s = arrived_s if arrived_s > due_s + limits.QUEUED_S else -inf
        deaf.has_room = True
        if arrived_s < due_s + PROMPT_S:
            deaf.prompt_s = due_s
        elif due_s > deaf.prompt_s + limits.PAUSE_S:
            deaf.small = _Tries(max(deaf.small.since_s, due_s))

    def among(self, step: AnyStep, deaf_s: Mapping[int, float], now: float) -> dict[int, float]:
        """For how long each of these deaf peers has been cut off, if that is known."""
        deaf = self._deaf = defaultdict(_Deaf, {peer: self._deaf[peer] for peer in deaf_s})
        if not deaf:
            self._own = _Tries()
            return {}
        small_s = {p: deaf[p].small.unproven_s(for_s, now) for p, for_s in deaf_s.items()}
        large_s = {p: deaf[p].large.unproven_s(for_s, now) for p, for_s in deaf_s.items()}
        doubted = _longest(small_s, timing.WARN_S, PROBED_PEERS)
        padded = _longest(large_s, LARGE_AFTER_S, 1)
        if (doubted or padded) and now >= self._next_s:
            self._next_s = now
            for peer in sorted(doubted | padded):
                self._probe(step, peer, now, peer in padded)
            self._next_s = max(self._next_s, now + 1.5 * limits.WATCH_S)  # every other look
        cut_s = {peer: deaf[peer].cut_s(for_s, now) for peer, for_s in deaf_s.items()}
        return {peer: for_s for peer, for_s in cut_s.items() if for_s}

    def spare_queues(self, now: float) -> None:
        hosts = self._context.roster.hosts
        queued = (p for p, deaf in self._deaf.items() if now < deaf.queued_s + timing.TOO_OLD_S)
        self._context.site.steer.suspend_repairs([hosts[peer] for peer in queued])

    def _probe(self, step: AnyStep, peer: int, now: float, wants_large: bool) -> None:
        site, roster, deaf = self._context.site, self._context.roster, self._deaf[peer]
        fabric = step.fabric
        if not (paths := step.unanswered_paths(peer)):
            return
        out = paths[deaf.small.count % len(paths)]
        rate = timing.QUESTIONS_SHARE * (there := fabric.describe(out)).rate_bytes_per_s
        cost_s = len(roster.hosts) * timing.QUESTION_BYTES / rate
        deaf.is_thin = cost_s > timing.LEAST_GAP_S
        if deaf.is_thin:
            return
        if not (back := fabric.retrace(out, {}, salt := next(site.serials))):
            return
        way = fabric.way(out, salt) + fabric.way(back, salt)
        site.post(way, probe := Probe(roster.id, peer, now + there.round_trip_s))
        deaf.small.count += 1
        self._next_s += cost_s
        gap_s = len(roster.hosts) * fabric.mtu / (LARGE_SHARE * there.rate_bytes_per_s)
        if wants_large and deaf.has_room and now > deaf.large_s + max(gap_s, LARGE_GAP_S):
            site.post_padded(way, probe)
            deaf.has_room, deaf.large_s = False, now
            deaf.large.count += 1
            if now < deaf.prompt_s + limits.PAUSE_S:
                if self._own.since_s == -inf:
                    self._probe_another()
            elif deaf.large.count > PIECES_AFTER and deaf.in_pieces < PIECES_BACK:
                site.post(way, replace(probe, padding=bytes(fabric.mtu), is_in_pieces=True))

    def _probe_another(self) -> None:
        site, roster, count = self._context.site, self._context.roster, self._own.count
        others = [h for p, h in enumerate(roster.hosts) if p != roster.me and p not in self._deaf]
        probe = Probe(roster.id, roster.me, 0.0)
        if others and (way := self._there_and_back(others[count % len(others)])):
            site.post_padded(way, probe)
            self._own.count += 1
        elif len(roster.hosts) == 2:
            # Such a host may have no agent, so a try counts only once a small probe is back.
            for way in filter(None, map(self._there_and_back, self._outsiders())):
                site.post_padded(way, probe)
                site.post(way, probe)

    def _outsiders(self) -> list[str]:
        """A few hosts of no part in the group, and first those that this one knows from others."""
        context, topology = self._context, self._context.fabric.topology
        me, count = topology.index.get(context.site.host, 0), len(topology.hosts)
        near = (topology.names[(me + offset) % count] for offset in (1, -1, 2, -2))
        hosts = dict.fromkeys([*context.peers.hosts, *near])
        return [host for host in hosts if host not in context.roster.hosts][:OUTSIDERS]

    def _there_and_back(self, host: str) -> Way | None:
        site = self._context.site
        fabric, salt = site.fabric_with([host]), next(site.serials)
        out = site.path(fabric, site.host, host, {}, salt)
        if out and (back := fabric.retrace(out, {}, salt)):
            return fabric.way(out, salt) + fabric.way(back, salt)
        return None


def _longest(times_s: Mapping[int, float], least_s: float, count: int) -> set[int]:
    return {
        peer for peer in nlargest(count, times_s, times_s.__getitem__) if times_s[peer] > least_s
    }
