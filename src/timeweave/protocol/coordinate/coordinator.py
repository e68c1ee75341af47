"""The one view of a fabric's links, for all groups and jobs that share them. Any agent can be it.

A round ends when every host has reported, or soon after they should have. The coordinator keeps
nothing that matters: another learns the same within a few rounds.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from math import inf
from random import Random
from statistics import median

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.advice import (
    Advice,
    Counted,
    Deal,
    Echo,
    Frames,
    Message,
    Pace,
    Report,
    Seed,
    link_type,
    pack,
    unpack,
)
from timeweave.protocol.coordinate.beliefs import Beliefs
from timeweave.protocol.coordinate.blame import Samples
from timeweave.protocol.coordinate.bundles import Bundles
from timeweave.protocol.coordinate.echoes import Echoes
from timeweave.protocol.coordinate.evidence import Evidence
from timeweave.protocol.coordinate.shares import share
from timeweave.protocol.coordinate.throughput import Counts
from timeweave.protocol.coordinate.traffic import Traffic
from timeweave.protocol.fabric import Fabric, Way
from timeweave.protocol.telemetry.meter import Meter
from timeweave.protocol.world import World
from timeweave.pump.tables import COUNT
from timeweave.remote.messages import LinkReport

FORGET_S = 60.0  # a flow
IDLE_ECHO_S = 0.25  # between echoes across dead links, while no step sends
MOST_SLOW = 32  # links in one advice
MOST_NAMED = 16  # links in one line of the log
OVERTAKEN = 32  # a report's counts are of use until so many later ones have come
CLOCK_DRIFT = 1e-4


@dataclass(slots=True)
class Reporter:
    report: Report
    heard_s: float
    offset_s: float  # this clock less its own
    lost: int  # of its reports, just before this one; -1 if this one was taken for lost
    missing: set[int]  # the serials of its latest such reports
    stalled_s: float  # when it last told of a stall

    @property
    def sent_s(self) -> float:
        return self.report.sent_s + self.offset_s

    def may_be_sending(self, now: float) -> bool:
        """It may be far behind its timetable, and its reports late."""
        return self.goes_on((now - self.heard_s) / tuning.QUIET_ROUNDS)

    def goes_on(self, for_s: float) -> bool:
        return any(doing.position + doing.speed * for_s < 1 for doing in self.report.doing)


class Coordinator:
    def __init__(
        self,
        world: World,
        fabric: Fabric,
        me: int,
        post: Callable[[Way | None, Message], None],
        meter: Meter,
    ) -> None:
        self._meter = meter
        self._world, self.fabric, self._me, self._post = world, fabric, me, post
        self._hosts: dict[int, Reporter] = {}
        self._parts: Iterator[None] = iter(())  # of the round that is ending
        self._fresh: list[Reporter] = []  # since the last round
        self._overtaken: list[Reporter] = []  # likewise, but of which only the counts are news
        self._sending: set[int] = set()  # hosts that were sending then
        self._awaited: set[int] = set()  # those that will go on, and have not reported since
        self._opening: set[Traffic] = set()  # flows of whose step some hosts have yet to tell
        self._round = Random(world.now()).getrandbits(16)
        self._round_s, self._turned_s, self._due_s = tuning.MIN_ROUND_S, -inf, inf
        self._queue_s = 0.0  # in which a report may wait
        self._seed: np.ndarray | None = None  # the controllers' factors
        self._start(blind=not fabric.knows_routes)

    def on_message(self, message: Report | Seed | Echo, arrived_s: float) -> None:
        if isinstance(message, Report):
            self._note(message, arrived_s)
        elif isinstance(message, Echo):
            self._echoes.hear(message, int(self._bundles.leader[message.link]), arrived_s)
        else:
            self._seed, (links, factors) = np.ones(len(self._offered)), unpack(message.factors)
            self._seed[links] = factors
            self._beliefs.adopt(self._bundles.factors(self._seed.copy()))

    def _start(self, blind: bool) -> None:
        self._bundles = Bundles(self.fabric, blind)
        self.links, count = self._bundles.links, len(self.fabric.rate)
        self._beliefs = Beliefs(self.links)
        self._echoes = Echoes(self._world, self.fabric, self.links, self._me, self._post)
        self._flows: dict[int, Traffic] = {}
        self._paced: dict[int, Traffic] = {}  # in the last round
        self._offered = np.zeros(count)  # the bytes a second that they were to send into each link
        self._watched = np.zeros(count, bool)
        self._shared = np.zeros(count, bool)  # others than the host at its tail send across it
        if self._seed is not None:
            self._beliefs.adopt(self._bundles.factors(self._seed.copy()))

    def _note(self, report: Report, arrived_s: float) -> None:
        offset_s = arrived_s - report.flight_s - report.sent_s
        known, serial = self._hosts.get(report.host), report.frames.serial
        if known and abs(offset_s - known.offset_s) < 10:  # or else its agent has started again
            if report.sent_s <= known.report.sent_s:
                if serial in known.missing:  # later ones took a quicker way
                    known.missing.remove(serial)
                    self._overtaken.append(replace(known, report=report, lost=-1))
                return
            offset_s = min(offset_s, known.offset_s + CLOCK_DRIFT * (arrived_s - known.heard_s))
        lost = max(serial - known.report.frames.serial - 1, 0) if known else 0
        missing = {*(known.missing if known else ()), *range(serial - min(lost, OVERTAKEN), serial)}
        missing = {each for each in missing if each >= serial - OVERTAKEN}
        stalled_s = known.stalled_s if known else -inf
        stalled_s = arrived_s if report.stall_s > tuning.STALL_S else stalled_s
        host = Reporter(report, arrived_s, offset_s, lost, missing, stalled_s)
        self._hosts[report.host] = host
        self._fresh.append(host)
        self._awaited.discard(report.host)
        for doing in report.doing:
            flow = self._flows.get(doing.flow) or Traffic(
                self._bundles.leader, self._beliefs.told * self.links.nominal
            )
            self._flows[doing.flow] = flow
            flow.note(report.host, doing, host.sent_s)
            (self._opening.discard if flow.complete else self._opening.add)(flow)
        now = self._world.now()
        if not self._awaited and not self._opening:
            self._turn_at(max(now, self._turned_s + tuning.LATE_ROUNDS * self._round_s))
        elif self._due_s == inf:
            self._turn_at(now + self._round_s + report.round_trip_s)

    def _turn_at(self, time_s: float) -> None:
        if time_s < self._due_s:
            self._due_s = time_s
            self._world.after(max(time_s - self._world.now(), 0), partial(self._turn, time_s))

    def _turn(self, due_s: float) -> None:
        if due_s != self._due_s:
            return
        deque(self._parts, maxlen=0)  # what is left of the last round
        self._parts = self._end_round()
        self._go_on(self._parts)

    def _go_on(self, parts: Iterator[None]) -> None:
        """A large round takes several callbacks."""
        for _ in parts:
            if len(self._hosts) > tuning.WHOLE_HOSTS or len(self._offered) > tuning.WHOLE_LINKS:
                self._world.after(0, partial(self._go_on, parts))
                return

    def _end_round(self) -> Iterator[None]:
        now, fresh, self._fresh, self._due_s = self._world.now(), self._fresh, [], inf
        took_s, self._turned_s = min(now - self._turned_s, 2 * self._round_s), now
        overtaken, self._overtaken = self._overtaken, []
        self._opening.clear()
        if not fresh:
            self.links.rest()
            self._flows = {i: f for i, f in self._flows.items() if f.heard_s > now - FORGET_S}
            self._awaited, self._sending, self._paced = set(), set(), {}
            if (self.links.dead & (self._beliefs.told > 0)).any():  # echoes can settle that
                self._tell_controllers(took_s)
                self._echoes.send(set(self._hosts), self._beliefs.unproven)
                self._turn_at(now + self._round_s)
            elif self.links.dead.any():
                self._world.after(IDLE_ECHO_S, partial(self._echo_while_idle, now))
            return
        self._round += 1
        heard = {host.report.host for host in fresh}
        # On machines that are short of processor, delays say nothing of links, and acting on them
        # would cost more processor still. Steps then keep their pace and their routes.
        stall_s = sorted(host.report.stall_s for host in fresh)[len(fresh) * 2 // 3]
        starved = stall_s > tuning.STALL_S or self.links.slump.lasts
        if self._has_only_strays(fresh):
            self._flows, starved = {}, True
        self.links.slump.pass_round(took_s)
        if starved:
            self.links.rest()
        else:
            counts = self._counts(fresh + overtaken, now)
            evidence = self._evidence(fresh, counts, now, took_s)
            yield
            yield from self.links.learn(evidence, self._round_s)
            self._tell_controllers(took_s)
            self._echoes.send(heard, self._beliefs.unproven)
        self._round_s = self._choose_round_s(fresh, stall_s)
        # Reports wait in the same queues as frames.
        waited_s = max(host.heard_s - host.sent_s for host in fresh)
        since_s = now - tuning.QUIET_ROUNDS * self._round_s - tuning.REPORT_WAITS * waited_s
        hosts = [h for i, h in self._hosts.items() if h.heard_s > since_s or i in heard]
        if self._changes_view(hosts):
            self._start(not self._bundles.blind)
            self._turn_at(now + self._round_s)
            return
        yield
        yield from self._advise(hosts, heard, now, since_s, starved)
        going_on = {host.report.host for host in fresh if host.goes_on(self._round_s)}
        self._awaited, self._sending = going_on or set(heard), heard
        self._awaited -= {host.report.host for host in self._fresh}
        self._due_s = inf  # a report that came between two parts must not hasten the next round
        self._turn_at(now + (1 + tuning.LATE_ROUNDS) * self._round_s + self._queue_s)

    def _echo_while_idle(self, since_s: float) -> None:
        """So that a link which comes back between two steps serves the next from its start."""
        is_idle = self._turned_s == since_s and self._world.now() < since_s + FORGET_S
        if is_idle and self.links.dead.any():
            self._echoes.send(set(self._hosts), self._beliefs.unproven)
            self._world.after(IDLE_ECHO_S, partial(self._echo_while_idle, since_s))

    def _has_only_strays(self, fresh: list[Reporter]) -> bool:
        """Where switches hash, a few hosts may lose their coordinator by chance. Advice for them
        alone would give them all the links, and rate those by what the others have left.
        """
        if not all(host.report.strays for host in fresh):
            return False
        since_s = self._world.now() - tuning.SILENT_S
        strays = sum(host.heard_s > since_s for host in self._hosts.values())
        return 2 * strays < min((d.hosts for host in fresh for d in host.report.doing), default=0)

    def _changes_view(self, hosts: list[Reporter]) -> bool:
        """Whether it must begin, or may cease, to take bundles for links."""
        if self.fabric.knows_routes:
            return False
        blind, blind_share = self._bundles.blind, np.mean([h.report.blind_share for h in hosts])
        return bool(blind != (blind_share > (tuning.BLIND_UNTIL if blind else tuning.BLIND_FROM)))

    def _evidence(
        self, fresh: list[Reporter], counts: Counts, now: float, took_s: float
    ) -> Evidence:
        frames = [host.report.frames for host in fresh]
        offered, unpaced = np.zeros(len(counts.whole)), np.zeros_like(counts.whole)
        ending = np.ones_like(unpaced)
        told = {doing.flow for host in fresh for doing in host.report.doing}
        for number, flow in self._flows.items():
            if number in self._paced and flow.position < 1:
                offered[flow.links] += flow.speed * flow.load
                if flow.is_split:
                    counts.lost[flow.links[self._shared[flow.links]]] = 1
                ending[flow.links] &= flow.position > tuning.ENDING
                if number not in told and flow.closing:  # its last frames go untold
                    counts.whole[flow.links] = False
            elif number in told:
                unpaced[flow.near_links()] = True
        topology = self.fabric.topology
        unheard = np.arange(len(topology.names)) < len(topology.hosts)
        unheard[[host.report.host for host in fresh]] = False
        stalled, quiet = np.zeros((2, len(topology.names)), bool)
        for i, host in self._hosts.items():
            # What it held up is reported for some rounds after.
            stalled[i] = host.stalled_s > now - tuning.QUIET_ROUNDS * took_s
            quiet[i] = host.heard_s < now - took_s and host.goes_on(0)
        return Evidence(
            self._samples(frames, stalled, quiet),
            counts,
            offered,
            unpaced,
            ending & (offered > 0),
            unheard[topology.tail] | unheard[topology.head],
            stalled[topology.tail] | stalled[topology.head],
            waiting_bytes=sum(each.waiting_bytes for each in frames),
            noise_s=median(each.noise_s for each in frames),
            began=not all(each.counted for each in frames),
            lossy=any(each.lossy for each in frames),
            round_trip_s=max(host.report.round_trip_s for host in fresh),
            took_s=took_s,
        )

    def _samples(self, frames: list[Frames], stalled: np.ndarray, quiet: np.ndarray) -> Samples:
        """A stalled host holds up frames, and then sends a burst. Neither says much of links."""
        leader, topology = self._bundles.leader, self.fabric.topology
        kind, paths = link_type(len(leader)), [path for each in frames for path in each.paths]
        runs = [
            count for each in frames for count in (len(each.paths) - each.overdue, each.overdue)
        ]
        samples = Samples(
            np.frombuffer(b"".join(each.delays_s for each in frames), np.float32).astype(float),
            np.repeat([True, False] * len(frames), runs),
            np.fromiter(map(len, paths), np.int64, len(paths)) // kind.itemsize,
            leader[np.frombuffer(b"".join(paths), kind)],
        )
        explained = quiet[topology.head] | self.links.dead
        held = samples.along(np.logical_or, stalled[topology.tail] | stalled[topology.head])
        return samples.only(~held & (samples.arrived | ~samples.along(np.logical_or, explained)))

    def _counts(self, fresh: list[Reporter], now: float) -> Counts:
        frames = [host.report.frames for host in fresh]
        rows = np.frombuffer(b"".join(each.counts for each in frames), COUNT).copy()
        rows["link"] = self._bundles.leader[rows["link"]]
        sizes = [len(each.counts) // COUNT.itemsize for each in frames]
        summed_s = np.repeat([host.sent_s for host in fresh], sizes)
        counted = [each.counted for each in frames if each.counted]
        tail = self.fabric.topology.tail
        senders = np.repeat([host.report.host for host in fresh], sizes)
        self._shared[rows["link"][tail[rows["link"]] != senders]] = True
        losses, known_s = np.zeros(len(self.fabric.topology.names)), np.full(len(tail), now)
        for host in fresh:
            losses[host.report.host] += host.lost + (not host.report.frames.counted)
        lost = np.where(self._shared, losses.sum() / max(len(self._sending), 1), losses[tail])
        since_s = now - tuning.WINDOW_ROUNDS / 2 * self._round_s
        sending = (h for h in self._hosts.values() if h.heard_s > since_s and h.may_be_sending(now))
        known_s[self._shared] = min((host.sent_s for host in sending), default=now)
        whole = self._watched | (min(counted, default=Counted.NONE) == Counted.ALL)
        return Counts(rows, summed_s, whole, lost, known_s)

    def _tell_controllers(self, took_s: float) -> None:
        if factors := self._bundles.members(self._beliefs.news(took_s)):
            topology = self.fabric.topology
            named = {topology.link_name(k): factors[k] for k in list(factors)[:MOST_NAMED]}
            self._world.log("links", factors=named, count=len(factors))
            self._world.report_links(LinkReport(topology.wiring, factors))

    def _choose_round_s(self, fresh: list[Reporter], stall_s: float) -> float:
        """Long enough for advice to take effect, and for its messages to cost little."""
        links, ports = self.links, self.fabric.table.links_in[self._me]
        report_bytes = sum(len(host.report.frames.counts) + 1000 for host in fresh)
        room = np.maximum(links.rate - self._offered, 0.05 * links.rate)[ports].sum() / 4
        full = (self._offered > tuning.ROOMY * links.rate) | (links.drain > 0)
        frame_s = min(links.own_frame_s[full].tolist(), default=0.0)
        self._queue_s = min(2 * tuning.BUSY_FRAMES * frame_s, 1)
        speeds = [doing.speed for host in fresh for doing in host.report.doing]
        step_s = 1 / max(median(speeds or [0]), 1e-9)
        hosts = max(len(fresh), len(self._sending))
        return min(
            max(
                tuning.MIN_ROUND_S,
                hosts / tuning.MOST_REPORTS_PER_S,
                min(hosts / tuning.REPORTS_PER_S, step_s / tuning.STEP_ROUNDS),
                2 * max(host.report.round_trip_s for host in fresh),
                report_bytes / max(float(room), 1),
                tuning.ROUND_FRAMES
                * frame_s
                * (tuning.BUNDLE_ROUNDS if self._bundles.blind else 1),
                4 * stall_s,
            ),
            1.0,
        )

    def _advise(
        self, hosts: list[Reporter], heard: set[int], now: float, since_s: float, frozen: bool
    ) -> Iterator[None]:
        links, round_s, leader = self.links, self._round_s, self._bundles.leader
        allowance = links.allowance
        flows = self._paced = {
            number: flow
            for number, flow in self._flows.items()
            if flow.heard_s > since_s
            and flow.locate(now, round_s, since_s)
            and flow.weigh(links, allowance)
        }
        self._count_use(flows.values())
        paces: dict[int, Pace] = {}
        self._offered = np.zeros(len(allowance))
        # A step that is past its end has few frames left, and the others need not leave it room.
        sharing = [flow for flow in flows.values() if flow.position < 1]
        for some in filter(None, (sharing, [f for f in flows.values() if f.position >= 1])):
            share(some, allowance)
        for number, flow in flows.items():
            if flow in sharing or not sharing:
                self._offered[flow.links] += flow.speed * flow.load
            paces[number] = flow.pace(number, links, self._round)
            if frozen:
                paces[number].deal = Deal.AS_IT_IS
        use = np.maximum(self._offered / allowance, links.overrated) / (1 - links.drain)
        # Each host's deal is out by a frame or two on a link, and these errors add as chance does.
        step_bytes = np.zeros(len(use))
        for flow in flows.values():
            step_bytes[flow.links] += flow.load
        frames = np.maximum(step_bytes / links.frame_bytes, 1)
        band = tuning.CHANCE * np.minimum(np.sqrt(frames.clip(0, 2 * len(hosts))) / frames, 0.2)
        even = np.where(abs(use - 1) < band, 1, use)
        self._watched[:] = False
        self._watched[links.wanted(use)] = True
        dealing = any(pace.deal == Deal.BY_USE for pace in paces.values())
        fuller = np.flatnonzero((use[leader] > tuning.ROOMY) & dealing)
        even[links.probes.on & (links.rate < links.nominal) & (use < tuning.TIGHT)] *= -1
        common = (
            *(self.fabric.topology.wiring, self._me, self._round, round_s, self._seed is not None),
            self._bundles.members(self._slow_links()),
            np.flatnonzero(self._watched[leader]).astype(np.int32).tobytes(),
            pack(fuller, even[leader[fuller]]),
            self._bundles.blind,
        )
        dead_switches = np.flatnonzero(links.switches.lost).tolist()
        for count, host in enumerate(hosts):
            if not count % tuning.WHOLE_HOSTS:
                yield
            report = host.report
            own = [paces[doing.flow] for doing in report.doing if doing.flow in paces]
            advice = Advice(*common, now - host.offset_s, report.host in heard, own, dead_switches)
            self._post(report.way_back, advice)

    def _count_use(self, flows: Iterable[Traffic]) -> None:
        """Counts each step once, as it begins. A bundle's links are taken to be equally busy."""
        if begun := [flow for flow in flows if flow.step > flow.counted_step]:
            leader = self._bundles.leader
            load = np.zeros(len(leader))
            for flow in begun:
                flow.counted_step = flow.step
                load[flow.links] += flow.load
            busy_s = self._meter.busy_s(self.fabric.topology.wiring, len(leader))
            busy_s += (load / self.links.nominal)[leader]

    def _slow_links(self) -> dict[int, float]:
        factors, usual = self.links.factors, self.links.usual
        slow = np.flatnonzero((factors < tuning.SLOW * usual) & ~self.links.switches.links)
        slow = slow[np.argsort(factors[slow], kind="stable")[:MOST_SLOW]]
        # In coarse steps, so that hosts seldom see a change.
        left = 2 ** (np.round(4 * np.log2(factors[slow].clip(1e-9))) / 4) * (factors[slow] > 0)
        return dict(zip(slow.tolist(), left.round(4).tolist(), strict=True))
