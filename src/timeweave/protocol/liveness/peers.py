"""Whether other agents are alive, and the way to each. One record serves all groups.

An agent pings the root of each of its groups once a heartbeat, and the root pings back only those
that fall silent. So a host's cost follows the number of its roots, and one in no group has none.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from math import inf
from statistics import median_low

from timeweave.model.membership import SILENCE_S
from timeweave.protocol.fabric import Way
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.company import Company
from timeweave.protocol.liveness.knocks import Knocks
from timeweave.protocol.liveness.messages import (
    Agent,
    Circuit,
    Dial,
    Doubts,
    FullPacket,
    Gone,
    Knock,
    Lap,
    Leaving,
    PeerMessage,
    Ping,
    Pong,
    Reply,
)
from timeweave.protocol.liveness.processes import Processes, Rank
from timeweave.protocol.liveness.search import WaySearch, avoiding
from timeweave.protocol.liveness.tempo import USUAL, Tempo, Tempos
from timeweave.protocol.liveness.timers import Clock, Timer
from timeweave.protocol.liveness.trouble import Trouble, abridged, shift
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Path
from timeweave.pump.tables import LANE_BYTES


def _nothing() -> None:
    pass


@dataclass(eq=False)
class Watcher:
    """One group's interest in its root, or in its members."""

    group: int
    host_count: int
    survivors: Sequence[str]  # its hosts
    trouble: Callable[[], Trouble | None] | None = None  # only a root has one to ask
    on_doubt: Callable[[], None] = _nothing  # silent for `warn_s`, or other ranks are in doubt
    on_back: Callable[[], None] = _nothing  # perhaps by another way; messages may have been lost
    tempo: Tempo = USUAL

    def close(self) -> None:
        self.on_doubt = self.on_back = _nothing
        self.trouble = self.trouble and _nothing


class Peer:
    def __init__(self, peers: Peers, agent: Agent) -> None:
        self._peers, self._site, self._now = peers, peers.site, peers.clock.now
        self.agent = agent
        self.watchers: dict[Watcher, Tempo] = {}
        self._tempos = Tempos()
        self._rooted = 0  # of their groups, those whose root it is
        self.heard_s = self._now()  # the latest time at which it was certainly alive
        self.arrived_s = self.heard_s  # of its latest message, however old that was
        self.lag_s = 0.0  # by which the way may have delayed the message that proved `heard_s`
        self._offset_s = -inf  # of this clock from its, at the least
        self._delays_s = deque([0.0], timing.DELAYS)  # from a message of this host's to its echo
        self._delayed = -inf, -inf  # when the last of those left at the earliest, and came
        self.ranks: dict[Rank, float] = {}  # these two are its latest Doubts, on this clock
        self.troubles: dict[int, Trouble] = {}
        self.search = WaySearch(self._site, agent[0])
        self.reply: Reply | None = None  # as it last asked to be reached
        self.wary_s = -inf  # until when everything goes by both ways
        self._made_s = self.heard_s
        self._relay_left_s = -inf  # one that its way may need, to restart
        self.answered_s = -inf  # when the latest ping that it answered was sent
        self._echo_s = self._pinged_s = self._searched_s = -inf
        # With its queues, so that questions do not add to them faster than they drain.
        self.round_trip_s = 0.0
        self.gap_s = 0.0  # the least between two questions
        self._behind_s = 0.0  # by which a root of many hosts last read a ping too late
        self._host_count = 0  # of the largest group that it has shared
        self._pinging = self._doubted = False
        self._doubted_s = self._trusted_s = -inf  # when the latest doubt began, and ended
        self._warned: set[Tempo] = set()  # whose watchers have been told of the present silence
        self._back_s = -inf  # from the latest such silence
        self._wait_s = inf  # for the latest ping's answer
        self._ping, self._has_listened = Timer(peers.clock, self._on_ping_timer), False
        self._reassurance, self._reassured_s = Timer(peers.clock, self._send_reassurance), -inf

    @property
    def way(self) -> Way | None:
        """A root's messages go as the member has found that they can."""
        return (self.reply and self.reply.way) or self.search.trip.way

    def other_way(self) -> Way | None:
        """None if there is only the one, whose queue a second copy would only lengthen."""
        spare = self._site.rehashed((self.reply and self.reply.spare) or self.search.spare.way)
        return None if spare == self.way else spare

    def further_ways(self) -> list[Way]:
        """Where switches hash, more chances beside those two. A dead link takes a share of all."""
        if self.search.fabric.knows_routes:
            return []
        ways = self.other_way(), self._site.rehashed(self.way), self.other_way()
        return [way for way in ways if way]

    @property
    def own_reply(self) -> Reply:
        search, gap_s = self.search, self.gap_s or None
        return Reply(search.trip.way_back, search.spare.way_back, self.round_trip_s, gap_s)

    @property
    def last_queued_s(self) -> float:
        """The longest that its latest messages were under way, there and back."""
        return max(self._delays_s)

    @property
    def queued_s(self) -> float:
        """For how long messages are under way, there and back. A silent peer may be paused."""
        is_heard = self._now() < self.arrived_s + timing.WARN_S
        return max(min(median_low(self._delays_s), self._delays_s[-1]), 0.0) * is_heard

    def left_s(self, sent_s: float | None = None) -> float:
        """The earliest, on this host's clock, that it was so late on its own.

        Without a time, that is when its latest heartbeat left.
        """
        return min((self._echo_s if sent_s is None else sent_s) + self._offset_s, self._now())

    def patience_s(self, silence_s: float, since_s: float) -> float:
        """How long a silence from then on may last, in a group with that limit.

        A way must have time to carry answers, and this agent to hear them. Whatever overloads a
        wide group's members holds up their root far longer, since it answers them all. A root that
        has said that it is behind cannot answer sooner than that.
        """
        way_s = timing.ROUND_TRIPS * (self.gap_s + self.search.trip.round_trip_s)
        most_s = timing.OVERLOAD_S if self._rooted and self._is_crowded else timing.STALL_S
        late_s = max(self._peers.clock.stood_still_s(since_s, most_s), self._peers.unread_s)
        late_s = max(late_s, self._behind_s)
        return min(max(silence_s, way_s) + late_s, SILENCE_S)

    def note_relay_left(self, left_s: float) -> None:
        if self._now() < left_s + timing.RELAY_AWAY_S and len(self.way or b"") > LANE_BYTES:
            self._relay_left_s = left_s

    @property
    def excused_s(self) -> float:
        """Until when a relay's restart explains its silence, whatever a group's limit."""
        left_s = self._relay_left_s
        last_s = max(left_s, self._made_s) + timing.HEARTBEAT_S + timing.STALE_S  # by an old echo
        is_since = left_s - timing.WARN_S < self.heard_s <= last_s
        return left_s + timing.RELAY_AWAY_S if is_since else -inf

    @property
    def _is_crowded(self) -> bool:
        return self._host_count > timing.MANY_HOSTS

    @property
    def _crowd_gap_s(self) -> float:
        """The time in which a root can answer each of its members once, with room to spare."""
        by_size_s = self._host_count * timing.RETRY_S_A_HOST * self._is_crowded
        most_s = timing.RETRY_HEARTBEATS * self._tempos.briskest.heartbeat_s
        return min(max(by_size_s, 2 * self._behind_s), most_s)

    @property
    def retry_gap_s(self) -> float:
        """The least between two tries of a root that has left one unanswered, or answers late.

        A wide group's may only be behind, and then all members' tries would put it further behind.
        """
        return self._crowd_gap_s if self._rooted and (self._doubted or self._behind_s) else 0.0

    @property
    def _is_behind(self) -> bool:
        """Whether it is a root whose answers keep coming, but late."""
        return bool(self._behind_s) and self._now() < self.arrived_s + 2 * self._crowd_gap_s

    def has_answered_since(self, since_s: float) -> bool:
        """All the time, so that the way to it has worked in both directions."""
        is_heard = self._now() < self.heard_s + timing.WARN_S and not self._warned
        return is_heard and max(self._made_s, self._back_s) < since_s

    def beware(self) -> None:
        """A message to or from it has been lost."""
        self.wary_s = self._now() + timing.WARY_S

    def add(self, watcher: Watcher) -> None:
        self.watchers[watcher] = watcher.tempo
        self._rooted += not watcher.trouble
        self._host_count = max(self._host_count, watcher.host_count)
        if not watcher.trouble and not self.round_trip_s:
            self.round_trip_s = min(self.search.trip.round_trip_s, timing.LONGEST_RETRY_S)
            self._measure_gap()
        if self._tempos.add(watcher.tempo) and self._ping.due_s > self._now() + self._interval_s:
            self._ping.cancel()
        self._ping.ensure(self._interval_s)

    def relax(self, watcher: Watcher) -> None:
        """Its group has ended, and last words are in no hurry."""
        self._tempos.remove(self.watchers[watcher])
        self._tempos.add(USUAL)
        self.watchers[watcher] = USUAL

    def remove(self, watcher: Watcher) -> None:
        self._tempos.remove(self.watchers.pop(watcher))
        self._rooted -= not watcher.trouble
        if not self.watchers:
            self._ping.close()
            self._reassurance.close()
            self._peers.unanswering.discard(self)

    def doubt(self) -> None:
        """A step waits, and a question by the present way has had no answer."""
        if not self._doubted and self._now() > self._pinged_s + max(self.gap_s, self.retry_gap_s):
            self._pinging = True
            self._wait_s = timing.URGENT_PING_WAIT_S / 2 + self.round_trip_s
            self._send_pings()

    def reassure(self) -> None:
        """A doubt is over, which must be known before another fault can make it last.

        One message speaks for all groups, however many of them ask for it.
        """
        self._reassurance.ensure(max(self._reassured_s + timing.URGENT_PULSE_S - self._now(), 0))

    def _send_reassurance(self) -> None:
        peers = self._peers
        pong = Pong(peers.me, self._now(), self._echo_s, None, peers.doubts(self.watchers))
        self._site.post(self.way, pong)
        self._reassured_s = self._now()

    def on_ping(self, ping: Ping, arrived_s: float) -> None:
        self.reply = ping.reply
        if ping.by_spare:
            self.beware()
        self._hear(ping, arrived_s)
        # On a slow way a stale ping has only queued, and the root's own would lengthen the queue.
        if not self._rooted and (self.heard_s >= arrived_s or self.gap_s > timing.HEARTBEAT_S):
            self._rest(arrived_s)

    def on_pong(self, pong: Pong, arrived_s: float) -> None:
        found = False
        is_behind = pong.waited_s > timing.BEHIND_S and self._host_count > timing.FEW_HOSTS
        self._behind_s = pong.waited_s if is_behind and self._rooted else 0.0
        # An answer that was overtaken came a worse way.
        if self.answered_s < pong.echo_s <= self._pinged_s:
            self.answered_s, self.reply = pong.echo_s, None
            self.round_trip_s = min(arrived_s - pong.echo_s, timing.LONGEST_RETRY_S)
            found = pong.by_spare is not None and self.search.answered(pong.echo_s, pong.by_spare)
            self._rest(self._pinged_s)
        self._hear(pong, arrived_s, found)

    @property
    def _interval_s(self) -> float:
        tempo = self._tempos.briskest
        if self._rooted:
            usual_s = min(max(tempo.heartbeat_s, self.gap_s), timing.LONGEST_RETRY_S)
            return max(usual_s, self.retry_gap_s)
        return max(tempo.heartbeat_s, 2 * self.gap_s) + tempo.ping_wait_s

    def _measure_gap(self) -> None:
        """A way may be slower than its rate, so the gap grows with the queue that pings meet."""
        trip = self.search.trip
        all_s = self._host_count * timing.QUESTION_BYTES / trip.rate_bytes_per_s
        queues = 1 + max(self.round_trip_s - trip.round_trip_s, 0) / timing.HEARTBEAT_S
        gap_s = min(all_s * queues / timing.QUESTIONS_SHARE, timing.LONGEST_GAP_S)
        self.gap_s = gap_s if gap_s > timing.LEAST_GAP_S else 0.0

    def _rest(self, since_s: float) -> None:
        if self._doubted:
            self._trusted_s = self._now()
        self._pinging = self._doubted = self._has_listened = False
        self._wait_s = inf
        self._peers.unanswering.discard(self)
        self._ping.set(max(since_s + self._interval_s - self._now(), 0))

    def _hear(self, beat: Ping | Pong, arrived_s: float, found: bool = False) -> None:
        """A message that waited at a paused relay does not show that its sender is still there."""
        asked_s = max(beat.echo_s, self._made_s)
        fresh_s = min(arrived_s, asked_s + self._behind_s + timing.STALE_S)
        left_s = asked_s + self._tempos.briskest.heartbeat_s * isinstance(beat, Ping)  # or later
        self.arrived_s = arrived_s
        self._note_delay(left_s, arrived_s)
        # It left after what it echoes, and before it came.
        left_at_s = min(max(beat.sent_s + self._offset_s, beat.echo_s), arrived_s)
        self._offset_s = left_at_s - beat.sent_s
        was_doubted = self._doubted_s < arrived_s < self._trusted_s
        if self._now() > arrived_s + timing.STALL_S and not was_doubted:
            # This agent stood still and asked nothing newer, so the way is taken to be as it was.
            left_s = max(left_s, arrived_s - self.lag_s)
        if beat.sent_s >= self._echo_s:
            self._echo_s = beat.sent_s
            if beat.doubts or self.ranks or self.troubles:
                doubts = beat.doubts or Doubts([], [])
                # A trouble's age includes any pause in which the ping waited to be read.
                read_s = beat.echo_s + beat.waited_s if isinstance(beat, Pong) else -inf
                self._note(doubts, arrived_s, fresh_s, max(left_s, left_at_s, read_s))
        if fresh_s > max(arrived_s - timing.TOO_OLD_S, self.heard_s):
            self.heard_s, self.lag_s = fresh_s, max(fresh_s - left_s, 0.0)
        back = {tempo for tempo in self._warned if self.heard_s > self._now() - tempo.warn_s}
        self._warned -= back
        self._back_s = self._now() if back else self._back_s
        for watcher, tempo in list(self.watchers.items()) if back or found else ():
            if found or tempo in back:
                watcher.on_back()

    def _note_delay(self, left_s: float, arrived_s: float) -> None:
        """A pause shows no queue: its echoes are either the same again, or come all at once."""
        if left_s > self._delayed[0] and arrived_s > self._delayed[1] + timing.PING_WAIT_S:
            self._delayed = left_s, arrived_s
            self._delays_s.append(arrived_s - left_s)

    def _note(self, doubts: Doubts, arrived_s: float, fresh_s: float, left_s: float) -> None:
        if fresh_s < arrived_s:
            fresh_s += self.search.trip.round_trip_s  # which is no delay

        # A message that was held up on its way must not put a known date forward.
        ranks = {
            rank: min(arrived_s + at_s, max(fresh_s + at_s, self.ranks.get(rank, inf)))
            for rank, at_s in doubts.ranks
        }
        sent_s = min(max(fresh_s, left_s), arrived_s)
        troubles: dict[int, Trouble] = {}
        for trouble, groups in doubts.troubles:
            troubles |= dict.fromkeys(groups, shift(trouble, sent_s, max(sent_s - left_s, 0.0)))
        changed = ranks.keys() != self.ranks.keys()
        self.ranks, self.troubles = ranks, troubles
        for watcher in list(self.watchers) if changed else ():
            watcher.on_doubt()

    def _on_ping_timer(self) -> None:
        """A late agent first reads what has come, or a root would search for ways to everybody."""
        clock = self._peers.clock
        gap_s = timing.RETRY_HEARTBEATS * self._tempos.briskest.heartbeat_s
        gap_s *= self._host_count > timing.FEW_HOSTS
        if not self._rooted and self._now() < min(clock.behind_s, self.arrived_s + gap_s) + gap_s:
            self._ping.set(gap_s / 2)  # its members ask less often while it is behind
            return
        is_late = self._is_crowded and clock.late_s > timing.HICCUP_S
        self._has_listened = is_late and not self._has_listened
        if self._has_listened:
            self._ping.set(min(clock.late_s, self._tempos.briskest.ping_wait_s))
        else:
            self._send_pings()

    def _send_pings(self) -> None:
        peers, now = self._peers, self._now()
        if self._pinging and not self._is_behind:
            self._note_unanswered(now)
        self._pinging, self._pinged_s, doubts = True, now, peers.doubts(self.watchers)
        trips = [self.search.trip]
        if self._doubted and (spare := self.search.try_spare(now)) != trips[0]:
            trips.append(spare)
        reply = self.own_reply
        for by_spare, trip in enumerate(trips):
            ping = Ping(peers.me, self.agent, reply, bool(by_spare), now, self._echo_s, doubts)
            self._site.post(trip.way, ping)
        longest_s = self._tempos.briskest.ping_wait_s + min(self.round_trip_s, timing.PING_WAIT_S)
        self._wait_s = min(2 * self._wait_s, longest_s)
        self._measure_gap()
        self._ping.set(max(self._wait_s, self.gap_s, self.retry_gap_s))
        due = {tempo for tempo in self._tempos if now > self.heard_s + tempo.warn_s} - self._warned
        self._warned |= due
        for watcher, tempo in list(self.watchers.items()) if due else ():
            if tempo in due:
                watcher.on_doubt()

    def _note_unanswered(self, now: float) -> None:
        unanswering, both_failed = self._peers.unanswering, self._doubted
        unanswering.add(self)
        if not both_failed:
            self._doubted_s, self._trusted_s = now, inf
        self.reply, self._doubted = None, True
        self.beware()
        if now < self._searched_s + len(unanswering) / timing.SEARCHES_PER_S:
            return
        self._searched_s = now
        if both_failed:
            self.search.unanswered(next(reversed(self.watchers)).survivors)
        if now > self.heard_s + self._tempos.briskest.heartbeat_s:
            trip = self.search.spare if both_failed else self.search.trip
            if trip.way:
                names = self.search.fabric.topology.names
                self._peers.knocks.knock(self.agent, (names[node] for node in trip.relays))


class Peers:
    def __init__(self, site: Site, clock: Clock, processes: Processes) -> None:
        self.processes, processes.on_revived = processes, partial(clock.after, 0, self._reassure)
        self._calm, self._calm_s = True, -inf
        self._read_s = -inf, 0.0  # when the latest message was read, and how long it had waited
        self.site, self.clock, self.me = site, clock, (site.host, site.incarnation)
        self.knocks, self.company = Knocks(site, clock), Company(site)
        self.unanswering: set[Peer] = set()
        self.on_circuit: Callable[[Circuit], None] = lambda _: None
        self._peers: dict[Agent, Peer] = {}
        self._ways: dict[str, Way | None] = {}
        self._direct: dict[str, Path] = {}  # the paths of those with no relay, where known
        self._fabric, self._loads = site.fabric, site.loads
        self._bad: dict[int, float] = {}
        self._relay_left_s = -inf
        self.deaf_s = -inf  # when frames to or from here last failed, until a full packet passes
        self.ways_revision = 0  # grows whenever `ways_to` would answer differently

    def watch(self, agent: Agent, watcher: Watcher) -> Peer:
        if not (peer := self._peers.get(agent)):
            peer = self._peers[agent] = Peer(self, agent)
            peer.note_relay_left(self._relay_left_s)
        peer.add(watcher)
        return peer

    def unwatch(self, peer: Peer, watcher: Watcher) -> None:
        peer.remove(watcher)
        if not peer.watchers:
            del self._peers[peer.agent]

    @property
    def hosts(self) -> list[str]:
        return [host for host, _ in self._peers]

    def has_reached_any_since(self, since_s: float) -> bool:
        is_awake = self.clock.woke_s < since_s
        return is_awake and any(peer.has_answered_since(since_s) for peer in self._peers.values())

    @property
    def unread_s(self) -> float:
        """For how long datagrams have been waiting here. Silence in that time proves nothing."""
        read_s, waited_s = self._read_s
        return waited_s * (self.clock.now() < read_s + min(waited_s, timing.STALL_S))

    @property
    def calm(self) -> bool:
        """Whether nobody is in doubt, which spares each of many groups a look of its own."""
        if (now := self.clock.now()) > self._calm_s + timing.URGENT_PULSE_S:
            since_s, peers = now - timing.WARN_S, self._peers.values()
            doubted = any(peer.ranks or peer.heard_s < since_s for peer in peers)
            self._calm, self._calm_s = not doubted and not self.processes.doubts, now
        return self._calm

    def doubts(self, watchers: Iterable[Watcher]) -> Doubts | None:
        """This agent's own, for a peer that shares these groups."""
        now, ranks = self.clock.now(), self.processes.doubts
        groups: dict[Trouble, list[int]] = {}
        for watcher in watchers:
            if watcher.trouble and (trouble := watcher.trouble()):
                groups.setdefault(trouble, []).append(watcher.group)
        if not ranks and not groups:
            return None
        troubles = [(shift(abridged(trouble), -now), its) for trouble, its in groups.items()]
        return Doubts([(rank, at_s - now) for rank, at_s in ranks.items()], troubles)

    def _reassure(self) -> None:
        for peer in self._peers.values():
            peer.reassure()

    def avoid(self, links: Iterable[int]) -> dict[int, float]:
        """Keep new ways off these links. Returns their prices."""
        self._renew_ways(avoiding(list(links)))
        return self._bad

    def _renew_ways(self, bad: dict[int, float]) -> None:
        if bad != self._bad or self.site.loads != self._loads:
            direct = self._direct.items() if self.site.loads == self._loads else ()
            self._direct = {host: path for host, path in direct if bad.keys().isdisjoint(path)}
            self._ways = {host: self._ways[host] for host in self._direct}  # none would be better
            self._bad, self._fabric, self._loads = bad, self.site.fabric, self.site.loads
            self.ways_revision += 1

    def ways_to(self, hosts: Iterable[str]) -> list[Way]:
        """Ways that nothing has tested, for messages whose loss the root makes up for."""
        is_rewired = self.site.fabric.topology.wiring != self._fabric.topology.wiring
        self._renew_ways({} if is_rewired else self._bad)  # links are numbered by their wiring
        site, ways, found = self.site, self._ways, []
        for host in hosts:
            if host not in ways:
                fabric, salt = site.fabric_with([host]), next(site.serials)
                bad = self._bad if fabric is self._fabric else {}
                path = site.path(fabric, site.host, host, bad, salt)
                ways[host] = None if path is None else fabric.way(path, salt)
                if path and fabric.knows_routes and not fabric.describe(path).relays:
                    self._direct[host] = path
            if way := ways[host]:
                found.append(way)
        return found

    def on_message(self, message: PeerMessage, arrived_s: float) -> None:
        self._read_s = self.clock.now(), self.clock.now() - arrived_s
        match message:
            case Ping():
                self._on_ping(message, arrived_s)
            case Pong() if peer := self._peers.get(message.source):
                peer.on_pong(message, arrived_s)
            case Knock():
                self.knocks.on_knock(message)
            case Dial(lane, way_back, scout):
                self.site.world.accepts(lane, partial(self.site.post, way_back, scout))
            case FullPacket():
                self.deaf_s = -inf
            case Circuit():
                self.on_circuit(message)
            case Lap():
                self.company.on_return(message)
            case Leaving():
                self._relay_left_s = arrived_s
                for each in self._peers.values():
                    each.note_relay_left(arrived_s)

    def _on_ping(self, ping: Ping, arrived_s: float) -> None:
        way = (ping.reply.spare if ping.by_spare else ping.reply.way) or None
        if ping.target == self.me:
            if peer := self._peers.get(ping.source):
                peer.on_ping(ping, arrived_s)
            doubts = self.doubts(peer.watchers if peer else ())
            now = self.clock.now()
            pong = Pong(self.me, now, ping.sent_s, ping.by_spare, doubts, now - arrived_s)
            self.site.post(way, pong)
        elif ping.target[0] == self.site.host:
            self.site.post(way, Gone(*self.me, ping.sent_s))
