"""The one view of a fabric's links, for all groups and jobs that share them. Any agent can be it.

A round ends when every host has reported, or soon after they should have. The coordinator keeps
nothing that matters: another learns the same within a few rounds.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from math import inf
from random import Random

import numpy as np
from msgspec.structs import replace

from timeweave.protocol import tuning
from timeweave.protocol.advice import (
    Advice,
    Bulletin,
    Counted,
    Deal,
    Echo,
    Message,
    Parcel,
    Report,
    Seed,
    pack,
    unpack,
)
from timeweave.protocol.coordinate import rounds
from timeweave.protocol.coordinate.beliefs import Beliefs
from timeweave.protocol.coordinate.blame import Samples
from timeweave.protocol.coordinate.bundles import Bundles
from timeweave.protocol.coordinate.digests import HEARD, PACE, Digest, squeezed, unwrap
from timeweave.protocol.coordinate.echoes import Echoes
from timeweave.protocol.coordinate.evidence import Evidence
from timeweave.protocol.coordinate.gatherers import Gatherers, Source
from timeweave.protocol.coordinate.quiet import Quiet
from timeweave.protocol.coordinate.ratings import Ratings
from timeweave.protocol.coordinate.reporters import Reporters
from timeweave.protocol.coordinate.roll import News, Roll
from timeweave.protocol.coordinate.throughput import Counts
from timeweave.protocol.coordinate.traffic import FORGET_S, Traffic
from timeweave.protocol.fabric import Fabric, Way
from timeweave.protocol.telemetry.meter import Meter
from timeweave.protocol.world import World
from timeweave.pump.tables import SAMPLES
from timeweave.remote.messages import LinkReport

IDLE_ECHO_S = 0.25  # between echoes across dead links, while no step sends
MOST_SLOW = 32  # links in one advice
MOST_OPEN_FLOWS = 4096  # of which it remembers who has called
MOST_NAMED = 16  # links in one line of the log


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
        self._direct, self._gatherers = Reporters(fabric, me, post), Gatherers(fabric.topology, me)
        self._roll = Roll(fabric.table.host_count, me)
        self._parts: Iterator[None] = iter(())  # of the round that is ending
        self._fresh: list[Source] = []  # since the last round
        self._digested: list[Source] = []  # likewise, from a crowd of direct reports
        self._heard: set[int] = set()  # the hosts that have reported since then
        self._sending = 0  # hosts that were sending then
        self._awaited: set[int] = set()  # those that will go on, and have not reported since
        # By flow: its step, and the hosts that have told of that directly.
        self._callers: dict[int, tuple[int, set[int]]] = {}
        self._opening: set[int] = set()  # flows of whose step some hosts have yet to tell
        self._round = Random(world.now()).getrandbits(16)
        self.round_s, self._turned_s, self._due_s = tuning.MIN_ROUND_S, -inf, inf
        self._ratings = None if fabric.knows_routes else Ratings(fabric)  # of datagrams' links
        self._is_contested = False
        self.spared: Callable[[], frozenset[int]] = frozenset  # by its own host's datagrams
        self._quiet, self._hurry = Quiet(), _nothing
        self._queue_s = 0.0  # in which a report may wait
        self._busy_s = deque([0.0] * 3, 3)  # its own time in this round, and in the last two
        self._adopted: Seed | None = None  # in this round
        self._seed: np.ndarray | None = None  # the controllers' factors
        hosts = np.full(fabric.table.host_count, len(fabric.rate) <= tuning.WHOLE_LINKS)
        hosts[me] = True
        self._start(Bundles(fabric, hosts))
        self._forget_flows()

    def on_message(self, message: Report | Parcel | Seed | Echo, arrived_s: float) -> None:
        if isinstance(message, Report):
            self._note_report(message, arrived_s)
        elif isinstance(message, Parcel):
            began_s = self._world.now()
            self._note_digest(unwrap(message), arrived_s)
            self._busy_s[0] += self._world.now() - began_s
        elif isinstance(message, Echo):
            self._echoes.hear(message, arrived_s)
        elif message != self._adopted:
            self._adopted = message
            self._seed, (links, factors) = np.ones(len(self.fabric.rate)), unpack(message.factors)
            self._seed[links] = factors
            if self._ratings:
                self._ratings.adopt(self._seed)
            self._beliefs.adopt(self._bundles.factors(self._seed))

    def _start(self, bundles: Bundles) -> None:
        self._bundles, self.links, count = bundles, bundles.links, len(bundles.first)
        self._beliefs = Beliefs(self.links)
        self._echoes = Echoes(self._world, self.fabric, bundles, self._me, self._post)
        self._offered = np.zeros(count)  # the bytes a second that flows were to send into each link
        self._watched = np.zeros(count, bool)
        self._unwatched_round = np.full(count, self._round - 1)  # the last in which each was not
        self._shared = np.zeros(count, bool)  # others than the host at its tail send across it
        if self._seed is not None:
            self._beliefs.adopt(self._bundles.factors(self._seed))

    def _forget_flows(self) -> None:
        self._traffic = Traffic(self._bundles.leader, self._bundles.place, len(self.links.rate))

    def _widen(self, reporters: np.ndarray) -> None:
        """Take in the hosts that have begun to report or to relay, and the links above them."""
        old, told, topology = self._bundles, self._beliefs.told, self.fabric.topology
        hosts, links = old.hosts.copy(), self._traffic.planned_among(old.is_left_out)
        for nodes in reporters, topology.tail[links], topology.head[links]:
            hosts[nodes[nodes < len(hosts)]] = True
        if (hosts != old.hosts).any():
            self._start(bundles := Bundles(self.fabric, hosts))
            self._beliefs.told[bundles.inherit(old)] = told[~old.is_left_out]
            self._traffic.renumber(bundles.place, len(bundles.first))

    def _note_report(self, report: Report, arrived_s: float) -> None:
        if not self._direct.note(report, arrived_s):
            return
        if len(self._direct.fresh) >= tuning.WHOLE_HOSTS:
            now = self._world.now()
            self._digested.append(self._digest_direct(now))
        for doing in report.doing:
            step, hosts = self._callers.get(doing.flow, (-1, set()))
            if doing.step > step:
                step, hosts = self._callers[doing.flow] = doing.step, set()
            if doing.step == step and report.host not in hosts:
                hosts.add(report.host)
                if len(hosts) == doing.hosts and self._traffic.would_pass(doing):
                    self._turn_at(self._turned_s + tuning.LATE_ROUNDS * self.round_s)
            (self._opening.add if len(hosts) < doing.hosts else self._opening.discard)(doing.flow)
        self._hear([report.host], report.round_trip_s, report.is_urgent)

    def _note_digest(self, digest: Digest, arrived_s: float) -> None:
        if source := self._gatherers.note(digest, arrived_s, self.round_s):
            self._fresh.append(source)
            heard = np.frombuffer(digest.hosts, HEARD)
            self._hear(heard["host"].tolist(), 2 * digest.flight_s, any(heard["is_urgent"]))

    def _hear(self, hosts: list[int], round_trip_s: float, is_urgent: bool) -> None:
        if is_urgent:
            hurry, self._hurry = self._hurry, _nothing
            hurry()
        self._heard.update(hosts)
        self._awaited.difference_update(hosts)
        now = self._world.now()
        if not self._awaited and self._fresh and not self._sending:  # other digests will follow
            self._turn_at(now + rounds.GATHER_ROUNDS * self.round_s)
        elif not self._awaited and (self._fresh or not self._opening):
            self._turn_at(max(now, self._turned_s + tuning.LATE_ROUNDS * self.round_s))
        elif self._due_s == inf:
            self._turn_at(now + self.round_s + round_trip_s)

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
        began_s = self._world.now()
        for _ in parts:
            if self._roll.count > tuning.WHOLE_HOSTS or len(self._offered) > tuning.WHOLE_LINKS:
                self._world.after(0, partial(self._go_on, parts))
                break
        self._busy_s[0] += self._world.now() - began_s

    def _end_round(self) -> Iterator[None]:
        now, self._due_s, self._hurry = self._world.now(), inf, _nothing
        took_s, self._turned_s = min(now - self._turned_s, 2 * self.round_s), now
        if not (news := self._take_news(now)):
            self._rest(now, took_s)
            return
        self._round += 1
        self._busy_s.appendleft(0.0)
        roll, heard = self._roll, news.heard
        # On machines that are short of processor, delays say nothing of links, and acting on them
        # would cost more processor still. Steps then keep their pace and their routes.
        stall_s = float(np.sort(heard["stall_s"])[len(heard) * 2 // 3])
        starved = stall_s > tuning.STALL_S or self.links.slump.lasts
        yield
        self._traffic.forget_old(now)
        lacking = self._traffic.note(news.seats, news.seats_s, news.loads)
        self._traffic.note_moves(*news.moves)
        if not self._bundles.hosts.all():
            self._widen(news.hosts)
        if (self._traffic.flows["plan"] < 0).any():
            self._traffic.note_plans(self._beliefs.told * self.links.nominal)
        if self._has_only_strays(news, now):
            self._forget_flows()
            starved = True
        self.links.slump.pass_round(took_s)
        if self._ratings:
            self._rate_links(self._ratings, news, now)
        elif starved:
            self.links.rest()
        else:
            evidence = self._evidence(news, self._counts(news, now), now, took_s)
            yield
            yield from self.links.learn(evidence, self.round_s)
            self._tell_controllers(took_s)
            self._echoes.send(set(news.hosts.tolist()), self._beliefs.unproven)
        last_s, self.round_s = self.round_s, (usual_s := self._choose_round_s(news, stall_s))
        # Reports wait in the same queues as frames.
        waited_s = float(heard["waited_s"].max())
        since_s = now - tuning.QUIET_ROUNDS * self.round_s - tuning.REPORT_WAITS * waited_s
        since_s -= last_s * self._quiet.was_quiet
        if len(news.hosts) > rounds.GATHER_FROM:  # and a crowd's wait to be read
            since_s = min(since_s, float(roll.sent_s[news.hosts].min()) - tuning.JITTER_S)
        advised = roll.heard_s > since_s
        advised[news.hosts] = True
        if len(self._known_hosts(now)) > rounds.GATHER_FROM:
            direct = news.hosts[roll.gatherer[news.hosts] == self._me]
            self._gatherers.appoint(direct, now, self.round_s)
        else:
            self._gatherers.dismiss()
        yield
        yield from self._advise(advised, news.hosts, lacking, now, since_s, starved)
        going_on = heard["host"][heard["left_s"] > self.round_s]
        self._awaited = set((going_on if len(going_on) else news.hosts).tolist()) - self._heard
        self._sending = len(news.hosts)
        self._due_s = inf  # a report that came between two parts must not hasten the next round
        self._turn_at(now + self.round_s + tuning.LATE_ROUNDS * usual_s + self._queue_s)

    def _take_news(self, now: float) -> News | None:
        sources, self._fresh, self._heard = self._fresh + self._digested, [], set()
        self._digested, self._adopted = [], None
        self._opening.clear()
        if len(self._callers) > MOST_OPEN_FLOWS:
            self._callers.clear()
        if self._direct.fresh:
            sources.append(self._digest_direct(now))
        if not sources or not len((news := News(sources)).heard):
            return None
        if len(switched := self._roll.note(news)):
            self._direct.forget(switched[self._roll.gatherer[switched] != self._me].tolist())
            self._traffic.forget_moves(self._roll.gatherer)
        return news

    def _digest_direct(self, now: float) -> Source:
        self._direct.wanted.held.clear()
        return Source(self._direct.digest(now), now, 0.0)

    def _rest(self, now: float, took_s: float) -> None:
        self.links.rest()
        self._traffic.flows["paced"][:] = False
        self._awaited, self._sending = set(), 0
        if (
            not self._ratings and (self.links.dead & (self._beliefs.told > 0)).any()
        ):  # echoes can settle that
            self._tell_controllers(took_s)
            self._echoes.send(set(self._known_hosts(now).tolist()), self._beliefs.unproven)
            self._turn_at(now + self.round_s)
        elif self.links.dead.any():
            self._world.after(IDLE_ECHO_S, partial(self._echo_while_idle, now))

    def _known_hosts(self, now: float) -> np.ndarray:
        return np.flatnonzero(self._roll.heard_s > now - FORGET_S)

    def _echo_while_idle(self, since_s: float) -> None:
        """So that a link which comes back between two steps serves the next from its start."""
        is_idle = self._turned_s == since_s and self._world.now() < since_s + FORGET_S
        if is_idle and self.links.dead.any():
            self._echoes.send(set(self._known_hosts(since_s).tolist()), self._beliefs.unproven)
            self._world.after(IDLE_ECHO_S, partial(self._echo_while_idle, since_s))

    def _has_only_strays(self, news: News, now: float) -> bool:
        """Where switches hash, a few hosts may lose their coordinator by chance. Advice for them
        alone would give them all the links, and rate those by what the others have left.
        """
        strays = np.count_nonzero(self._roll.heard_s > now - tuning.SILENT_S)
        return bool(news.heard["strays"].all() and 2 * strays < news.seats["hosts"].max(initial=0))

    def _evidence(self, news: News, counts: Counts, now: float, took_s: float) -> Evidence:
        traffic, flows, roll, heard = self._traffic, self._traffic.flows, self._roll, news.heard
        paced = flows["paced"] & (flows["position"] < 1)
        # Hosts hold a step back before any advice does, and for longer.
        is_held = flows["gave_way_s"] > now - 2 * took_s
        offered = traffic.on_links(np.where(is_held, flows["kept"], flows["speed"]) * paced)
        counts.lost[traffic.links_of(paced & flows["is_split"]) & self._shared] = 1
        # The last frames of these go untold.
        counts.whole[traffic.links_of(paced & ~flows["told"] & flows["closing"])] = False
        topology, tail, head = self.fabric.topology, self._bundles.tail, self._bundles.head
        hosts = slice(len(topology.hosts))
        unheard, stalled, quiet = np.zeros((3, len(topology.names)), bool)
        unheard[hosts], unheard[news.hosts] = True, False
        # What a stall held up is reported for some rounds after.
        stalled[hosts] = roll.stalled_s > now - tuning.QUIET_ROUNDS * took_s
        quiet[hosts] = (roll.heard_s < now - took_s) & (roll.left_s > 0)
        excused = stalled[tail] | stalled[head] | self._bundles.is_left_out
        # Other groups' frames wait for other links, and must not lengthen a busy link's drain.
        group_share = min(news.seats["hosts"].max(initial=1) / len(news.hosts), 1)
        samples = self._samples(news, excused, quiet[head])
        if self._roll.count > rounds.GATHER_FROM:
            _doubt_silences(counts, samples)
        return Evidence(
            samples,
            counts,
            offered,
            traffic.links_of(flows["told"] & ~paced, "planned"),
            traffic.left_s(paced) if self.links.minor.any() else np.full(len(offered), inf),
            unheard[tail] | unheard[head],
            excused,
            waiting_bytes=float(heard["waiting_bytes"].sum() * group_share),
            noise_s=_median(heard["noise_s"]),
            began=not heard["counted"].all(),
            lossy=bool(heard["lossy"].any()),
            round_trip_s=float(heard["round_trip_s"].max()),
            took_s=took_s,
            vacated=traffic.vacated(now - tuning.WINDOW_ROUNDS * self.round_s, self.links.rate),
        )

    def _samples(self, news: News, stalled: np.ndarray, quiet: np.ndarray) -> Samples:
        """A stalled host holds up frames, and then sends a burst. Neither says much of links."""
        samples = news.samples(self._bundles.place)
        explained = samples.along(np.logical_or, quiet | self.links.dead) & ~samples.arrived
        if stalled.any():
            explained |= samples.along(np.logical_or, stalled)
        return samples.only(~explained) if explained.any() else samples

    def _counts(self, news: News, now: float) -> Counts:
        place, topology, roll = self._bundles.place, self.fabric.topology, self._roll
        rows, summed_s = news.counts(place)
        self._shared[place[news.shared]] = True
        counted, known_s = news.counted["counted"], np.full(len(self._shared), now)
        losses = np.bincount(news.counted["host"], news.lost + (counted == 0), len(topology.names))
        lost = np.where(
            self._shared, losses.sum() / max(self._sending, 1), losses[self._bundles.tail]
        )
        lately = roll.heard_s > now - tuning.WINDOW_ROUNDS / 2 * self.round_s
        known_s[self._shared] = roll.sent_s[lately & roll.may_be_sending(now)].min(initial=now)
        all_whole = counted.any() and not (counted == Counted.WATCHED).any()
        all_whole &= len(self._watched) <= tuning.WHOLE_LINKS
        # A digest that was made before the last advice came has not counted the links new to that.
        oldest = min(self._round if it.round is None else it.round for it in news.digests)
        whole = (
            self._watched & (self._unwatched_round < oldest) | all_whole
        ) & ~self._bundles.is_left_out
        return Counts(rows, summed_s, whole, lost, known_s)

    def _rate_links(self, ratings: Ratings, news: News, now: float) -> None:
        """Windows keep datagrams within the links' rates, so a pace must only divide those."""
        links, bundles = self.links, self._bundles
        links.rest()
        ratings.spare(self.spared())
        died = ratings.note(*news.units(), links.dead[bundles.place], now)
        links.dead[bundles.place[died]] = True
        self._echoes.send(set(news.hosts.tolist()), links.aside)
        self._tell(*ratings.news(links.dead[bundles.place]))
        self._beliefs.told = factors = bundles.factors(ratings.told)
        links.dead[:], links.switches.lost[:] = factors == 0, ratings.outages.lost
        links.measured |= links.dead
        if self.fabric.capped:
            links.ceiling = bundles.ceilings(ratings.kept_off)
        self._is_contested = self._traffic.is_contested(now - tuning.SILENT_S, "job", "priority")
        if self._is_contested:
            factors = np.minimum(factors * tuning.HASTE, ratings.speedup * tuning.DIVIDED)
        else:
            factors = np.full(len(factors), ratings.speedup * tuning.HASTE)
        links.rate = links.nominal * np.where(links.dead, 1, factors)

    def _tell_controllers(self, took_s: float) -> None:
        self._tell(self._bundles.named(self._beliefs.news(took_s)), {})

    def _tell(self, factors: dict[int, float], losses: dict[int, float]) -> None:
        if factors or losses:
            topology = self.fabric.topology
            named = {topology.link_name(k): factors[k] for k in list(factors)[:MOST_NAMED]}
            self._world.log("links", factors=named, count=len(factors))
            self._world.report_links(LinkReport(topology.wiring, factors, losses))

    def _choose_round_s(self, news: News, stall_s: float) -> float:
        """Long enough for advice to take effect, and for its messages to cost little."""
        links, ports = self.links, self._bundles.place[self.fabric.table.links_in[self._me]]
        full = (self._offered > tuning.ROOMY * links.rate) | (links.drain > 0)
        frames_s = np.where(links.minor, links.frame_s, links.own_frame_s)
        frame_s = float(frames_s[full].min()) if full.any() else 0.0
        self._queue_s = min(2 * tuning.BUSY_FRAMES * frame_s, 1)
        step_s = 1 / max(_median(news.seats["speed"]), 1e-9)
        port_rate = links.nominal[ports].max(initial=0)
        is_shallow = tuning.POLICY.full_queue_bytes < tuning.SHALLOW_S * port_rate
        work = self._work(news)
        # On a slower processor than `Work` supposes, its backlog would only grow.
        busy_s = min(self._busy_s[1], self._busy_s[2]) * bool(work.gathered)
        return min(
            max(
                tuning.MIN_ROUND_S,
                work.least_round_s,
                min(busy_s / rounds.BUSY_SHARE, rounds.LONGEST_BUSY_ROUND_S),
                work.thrifty_round_s(step_s, is_shallow),
                2 * float(news.heard["round_trip_s"].max()),
                news.wire_bytes / max(self._room_for_reports(), 1),
                tuning.ROUND_FRAMES * frame_s,
                4 * stall_s,
            ),
            tuning.LONGEST_ROUND_S,
        )

    def _room_for_reports(self) -> float:
        """In bytes a second. Ports that are full now have room, if others will be full longer."""
        flows, rate = self._traffic.flows, self.links.rate
        ports = self._bundles.place[self.fabric.table.links_in[self._me]]
        spare = (1 - self._offered[ports] / rate[ports]).clip(tuning.LEAST_ROOM)
        is_deep = tuning.POLICY.full_queue_bytes > tuning.SHALLOW_S * rate[ports].max(initial=0)
        if is_deep and np.count_nonzero(flows["paced"]) > 1:
            need_s = self._traffic.on_links(flows["paced"] * (1 - flows["position"]).clip(0)) / rate
            spare = np.maximum(spare, 1 - need_s[ports] / max(need_s.max(), 1e-9))
            spare = spare.clip(tuning.LEAST_SHARED_ROOM)
        return float(spare @ rate[ports]) * tuning.REPORTS_ROOM

    def _work(self, news: News) -> rounds.Work:
        blocks = np.bincount(self._roll.gatherer[news.hosts], minlength=self._me + 1)
        blocks = blocks * max(self._sending, len(news.heard)) // len(news.hosts)
        direct, blocks[self._me] = int(blocks[self._me]), 0
        # A crowd that has only just come directly will have gatherers in the next round.
        again = np.count_nonzero(self._roll.direct_rounds[news.hosts] > rounds.GATHERER_TRIES)
        staying = min(direct, max(int(again), rounds.GATHER_FROM))
        gatherers = int(np.count_nonzero(blocks)), int(blocks.max())
        tables = len(self.links.rate), self._traffic.cell_count
        return rounds.Work(staying, int(blocks.sum()) + direct - staying, *gatherers, *tables)

    def _advise(
        self,
        advised: np.ndarray,
        heard: np.ndarray,
        lacking: np.ndarray,
        now: float,
        since_s: float,
        frozen: bool,
    ) -> Iterator[None]:
        links, traffic, allowance = self.links, self._traffic, self.links.allowance
        sending = traffic.locate(now, self.round_s, since_s)
        paced = traffic.weigh(sending, links, allowance)
        self._count_use()
        yield
        is_free = bool(self._ratings) and not (self._is_contested or self.fabric.capped)
        steady_s = tuning.STEADY_ROUNDS * self.round_s * is_free
        self._offered = traffic.set_speeds(paced, links, allowance, steady_s)
        paces = traffic.paces(paced, links, self._round)
        if frozen or self._ratings:
            paces["deal"] = Deal.AS_IT_IS
        hosts, dealing = int(advised.sum()), bool((paces["deal"] == Deal.BY_USE).any())
        advice = self._common_advice(hosts, dealing, now)
        advice.is_contested = self._is_contested
        advice.divides = bool(self._ratings) and traffic.is_contested(now - tuning.SILENT_S, "job")
        # Connections have no windows that would mend a wrong pace meanwhile.
        may_rest = bool(self._ratings and not (self._ratings.is_unsure or links.aside.any()))
        if times := self._quiet.times(may_rest and not frozen, links, traffic, self.round_s):
            advice.alert_s, self.round_s = self.round_s, times * self.round_s
            advice.round_s = self.round_s
        if hosts > rounds.GATHER_FROM or self._ratings:
            advice = squeezed(advice, len(self.fabric.rate))
        sampled = self._direct.wanted.sampled = min(rounds.MOST_SAMPLES / (SAMPLES * hosts), 1)
        common = Bulletin(advice.wiring, advice, b"", b"", b"", now - since_s, sampled)
        gatherer, seats = np.where(advised, self._roll.gatherer, -1), traffic.seats_of(paced)
        if advice.alert_s:
            self._hurry = partial(self._cut_short, common, gatherer)
        yield
        yield from self._publish(common, gatherer, paces, seats, heard, lacking)

    def _cut_short(self, last: Bulletin, gatherer: np.ndarray) -> None:
        """Asks all hosts for their reports now, in place of the end of a quiet round."""
        now, round_s, none = self._world.now(), last.advice.alert_s, np.zeros(0, np.int64)
        advice = replace(last.advice, round_s=round_s, at_s=now, alert_s=0.0, hurry=True)
        common = replace(last, advice=advice, quiet_s=last.quiet_s + now - last.advice.at_s)
        deque(self._publish(common, gatherer, np.zeros(0, PACE), (none, none), none, none), 0)
        self._quiet.interrupt()
        self._turn_at(now + tuning.LATE_ROUNDS * round_s + self._queue_s)

    def _publish(
        self,
        common: Bulletin,
        gatherer: np.ndarray,
        paces: np.ndarray,
        seats: tuple[np.ndarray, np.ndarray],
        heard: np.ndarray,
        lacking: np.ndarray,
    ) -> Iterator[None]:
        own = None
        for way, it in self._gatherers.bulletins(common, gatherer, paces, seats, heard, lacking):
            own = it if way is None else own
            self._post(way, it)
        yield from self._direct.advise(own, self._gatherers.of) if own else ()

    def _common_advice(self, hosts: int, dealing: bool, now: float) -> Advice:
        links, place = self.links, self._bundles.place
        use = links.use(self._offered)
        # Each host's deal is out by a frame or two on a link, and these errors add as chance does.
        step_bytes = self._traffic.on_links(self._traffic.flows["paced"])
        frames = np.maximum(step_bytes / links.frame_bytes, 1)
        band = tuning.CHANCE * np.minimum(np.sqrt(frames.clip(0, 2 * hosts)) / frames, 0.2)
        even = np.where(abs(use - 1) < band, 1, use)
        self._watched[:] = False
        self._watched[links.wanted(use)] = True
        self._unwatched_round[~self._watched] = self._round
        fuller = np.flatnonzero((use[place] > tuning.ROOMY) & dealing)
        even[links.probes.on & (links.rate < links.nominal) & (use < tuning.TIGHT)] *= -1
        watched = self._ratings.doubted(now) if self._ratings else self._watched[place].nonzero()[0]
        return Advice(
            *(self.fabric.topology.wiring, self._me, self._round, self.round_s),
            self._seed is not None,
            self._slow_links(),
            watched.astype(np.int32).tobytes(),
            pack(fuller, even[place[fuller]]),
            *(now, False, []),
            np.flatnonzero(links.switches.lost).tolist(),
        )

    def _count_use(self) -> None:
        """Counts each step once, as it begins. A bundle's links are taken to be equally busy."""
        flows, place = self._traffic.flows, self._bundles.place
        if (begun := flows["paced"] & (flows["step"] > flows["counted_step"])).any():
            flows["counted_step"][begun] = flows["step"][begun]
            busy_s = self._meter.busy_s(self.fabric.topology.wiring, len(place))
            busy_s += (self._traffic.on_links(begun) / self.links.nominal)[place]

    def _slow_links(self) -> dict[int, float]:
        if self._ratings:
            told = self._ratings.told
            return _slowest(told, (told < 1) & ~self._ratings.outages.links)
        factors, usual = self.links.advised, self.links.usual
        is_slow = (factors < tuning.SLOW * usual) & ~self.links.switches.links
        return self._bundles.named(_slowest(factors, is_slow))


def _slowest(factors: np.ndarray, is_slow: np.ndarray) -> dict[int, float]:
    slow = np.flatnonzero(is_slow)
    slow = slow[np.argsort(factors[slow], kind="stable")[:MOST_SLOW]]
    # In coarse steps, so that hosts seldom see a change.
    left = 2 ** (np.round(4 * np.log2(factors[slow].clip(1e-9))) / 4) * (factors[slow] > 0)
    return dict(zip(slow.tolist(), left.round(4).tolist(), strict=True))


def _nothing() -> None:
    pass


def _doubt_silences(counts: Counts, samples: Samples) -> None:
    """One of a large job's rounds is long enough to take a link with no count for dead."""
    is_doubted = counts.lost >= 1
    is_doubted[samples.links[samples.arrived[samples.owners]]] = True
    is_doubted[counts.rows["link"][counts.rows["frames"] > 0]] = False
    counts.whole[is_doubted] = False


def _median(values: np.ndarray) -> float:
    middle = np.sort(values)[(len(values) - 1) // 2 : len(values) // 2 + 1].tolist()
    return sum(middle) / max(len(middle), 1)
