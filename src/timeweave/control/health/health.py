"""The leader's watch on hosts: it hears heartbeats, and tells the rendezvous whom to seat."""

from __future__ import annotations

import logging
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, MutableMapping
from heapq import nlargest
from math import inf

from msgspec.structs import replace

from timeweave.control.groups.membership.generations import Record
from timeweave.control.groups.membership.spares import Seating
from timeweave.control.health import tuning
from timeweave.control.health.diagnosis import Account, Diagnosis, is_fresh
from timeweave.control.health.faults import Faults
from timeweave.control.health.ledger import Ledger
from timeweave.control.health.moves import FUTILE, Moves
from timeweave.control.state.records import HostFaults, LaunchMoves
from timeweave.model.hostlist import compress
from timeweave.remote.health import JobLosses, Move, Moving, SickHost
from timeweave.remote.rendezvous import Join, works_for
from timeweave.remote.telemetry import Heartbeat

log = logging.getLogger(__name__)

NO_SPARE = "the job has no spare"


class Health:
    def __init__(
        self,
        clock: Callable[[], float],
        faults: MutableMapping[str, HostFaults] | None = None,
        moves: MutableMapping[str, LaunchMoves] | None = None,
        racks: Callable[[], Mapping[str, int]] = dict,
        on_sickness: Callable[[], None] = lambda: None,
    ) -> None:
        """`clock` must go on from term to term, as the two tables do."""
        self._now, self._began_s = clock, clock()
        self._racks, self._on_sickness = racks, on_sickness
        self.faults = Faults({} if faults is None else faults)
        self._moves = {} if moves is None else moves
        self._launches: dict[str, Diagnosis] = {}  # those that make steps
        self._ledger = Ledger()
        self._on_host: dict[str, set[str]] = {}  # their names
        self._stalling: Counter[str] = Counter()  # heartbeats in a row, in a launch or not
        # These two are by the names of launches that have spares waiting.
        self._reviewed_s: dict[str, float] = {}
        self._reasons: dict[str, dict[str, str]] = {}  # why each sick host stays

    def hear(self, heartbeat: Heartbeat) -> None:
        host, counters, now_s = heartbeat.agent.host, heartbeat.counters, self._now()
        self.faults.hear(host, now_s)
        for delays in (it for it in counters.delays if it.span_s > 0):
            launch = self._launches.setdefault(delays.launch, Diagnosis(delays.job))
            self._ledger.add(delays, launch.hear_group(delays, now_s), now_s)
        vitals, names = counters.vitals, self._launches.keys() & heartbeat.launches
        for name in self._on_host.get(host, names) - names:
            if name in self._launches:
                self._launches[name].forget(host)
        self._on_host[host] = names
        if vitals.paused_s > tuning.STARVED * vitals.span_s:
            self._stalling[host] += 1
        else:
            del self._stalling[host]
        for name in names if vitals.span_s > 0 else ():
            load_bytes = vitals.load_bytes.get(name, 0.0)
            self._launches[name].hear_host(host, vitals, counters.lost_share, load_bytes, now_s)

    def note_crash(self, host: str, incarnation: int) -> None:
        self.faults.note_crash(host, incarnation, self._now())

    def is_kept_out(self, record: Record, host: str) -> bool:
        """Of this launch, for as long as that makes steps without it."""
        return self.faults.is_kept_out(host, record.membership.launch, self._now())

    def sick_hosts(self) -> list[SickHost]:
        """The costliest first."""
        now_s, found = self._now(), {}
        lately = (name for name, at_s in self._reviewed_s.items() if now_s < at_s + tuning.STALE_S)
        reasons = {host: why for name in lately for host, why in self._reasons[name].items()}
        for launch in self._launches.values():
            for account in launch.sick(now_s):
                sick = _verdict(launch, account, now_s)
                if (stays := reasons.get(sick.host, NO_SPARE)) != FUTILE:
                    found[sick.job, sick.host] = replace(sick, stays=stays)
        return sorted(found.values(), key=lambda it: -it.share)

    def ailing(self) -> frozenset[str]:
        """The hosts that should not coordinate now, whether or not a job can leave them."""
        starved = (host for host, beats in self._stalling.items() if beats >= tuning.STARVED_BEATS)
        accounts = (it for launch in self._launches.values() for it in launch.sick(self._now()))
        return frozenset(starved).union(it.host for it in accounts if it.symptom != "late")

    def moves(self, within_s: float) -> list[Move]:
        """Of all launches, in order."""
        since_s = self._now() - within_s
        found = (move for it in self._moves.values() for move in it.moves if move.at_s > since_s)
        return sorted(found, key=lambda move: move.at_s)

    def losses(self, job: str, within_s: float) -> JobLosses:
        now_s, sick = self._now(), [it for it in self.sick_hosts() if it.job == job]
        moves = [it for it in self.moves(within_s) if it.job == job]
        lost = self._ledger.lost(job, within_s, now_s)
        return JobLosses(job, min(within_s, now_s - self._began_s), sick, lost, moves)

    def tidy(self, running: Collection[str]) -> None:
        """`running` names launches whose moves must be kept."""
        now_s = self._now()
        self._launches = {name: it for name, it in self._launches.items() if is_fresh(it, now_s)}
        for launch in self._launches.values():
            launch.tidy(now_s)
        for name, at_s in list(self._reviewed_s.items()):
            if now_s > at_s + tuning.STALE_S:
                del self._reviewed_s[name], self._reasons[name]
        self.faults.forget_old(now_s)
        for name, it in list(self._moves.items()):
            if now_s > it.moves[-1].at_s + tuning.KEPT_S and name not in running:
                del self._moves[name]

    # For `job move`

    def objection(self, record: Record, hosts: Collection[str], spares: Mapping[str, int]) -> str:
        """To moving these members' ranks. `spares` gives the ranks that each has room for."""
        moves = Moves(self._moves, record)
        leaving, shunned = {*hosts, *moves.leaving(self._now())}, moves.shunned(self._now())
        if not spares:
            return "it has no spare. Add one under run() or Job: see docs/elastic.md#adding-a-spare"
        if not record.membership.members[1:]:
            return "it has one host, and another must stay to hand the state over"
        well = {h: n for h, n in spares.items() if not (h in shunned or self._is_unwell(h))}
        if len(well) < len(leaving):
            unwell = compress(sorted(spares.keys() - well.keys()))
            aside = f", not counting {unwell}, which it has lately lost or left" * bool(unwell)
            return f"it needs {len(leaving)} spare hosts, and has {len(well)}{aside}"
        needs = sorted(((len(moves.ranks_of(host)), host) for host in leaving), reverse=True)
        for (ranks, host), room in zip(needs, sorted(well.values(), reverse=True), strict=False):
            if room < ranks:
                return f"no spare has room for the {ranks} ranks of {host}"
        return ""

    def move(self, record: Record, hosts: Collection[str], reason: str) -> None:
        """Have spares take these members' ranks, between steps. No other launch is touched."""
        moves, now_s = Moves(self._moves, record), self._now()
        for host in sorted(set(hosts) - moves.leaving(now_s)):
            moves.order(host, reason, now_s)

    def moving(self, record: Record) -> Moving:
        """The record says where ranks are, since a leader may be lost before it notes a move."""
        its, latest = record.membership, {it.host: it for it in Moves(self._moves, record).all}
        host_of = {member.ranks[0]: member.host for member in its.members}
        moves = list(latest.values())
        for index, it in enumerate(moves):
            if not it.to and (to := host_of.get(it.ranks[0], it.host)) != it.host:
                moves[index] = replace(it, to=to)
        return Moving(its.group, moves)

    # For the rendezvous

    def seating(self, record: Record | None, drained: Collection[str]) -> Seating:
        if not (record and record.spare_ranks):
            return Seating(drained)
        moves, now_s = Moves(self._moves, record), self._now()
        left, shunned = {it.host for it in moves.all if not it.symptom}, moves.shunned(now_s)
        return Seating(
            drained,
            moves.leaving(now_s),
            lambda host: host in shunned or self._is_unwell(host),
            lambda host: inf if host in left else self.faults.count(host),
            self._racks(),
        )

    def review(
        self, record: Record, spares: Callable[[], Collection[str]], is_wanted: bool
    ) -> None:
        """Order a move if one pays. `spares` gives the hosts that wait now."""
        name, now_s = record.membership.group, self._now()
        if now_s < self._reviewed_s.get(name, 0.0) + tuning.REVIEW_S:
            return
        self._reviewed_s[name], self._reasons[name] = now_s, {}
        moves = Moves(self._moves, record)
        for launch in self._stepping_for(record):
            launch.move_s = moves.cost_s
            for account in launch.sick(now_s):
                if moves.ranks_of(account.host):
                    why = self._treat(moves, launch, account, spares(), is_wanted)
                    self._reasons[name][account.host] = why

    def note_reform(
        self, old: Record, formed: Record, members: Collection[Join], drained: Collection[str] = ()
    ) -> None:
        """`members` are those of the old generation that came."""
        now_s, moves, launch = self._now(), Moves(self._moves, old), old.membership.launch
        ordered = moves.leaving(now_s)
        for move in (it for it in moves.note_reform(formed, now_s) if it.symptom):
            self.faults.note_sickness(move.host, launch, now_s)
            self._on_sickness()
        causes = [join.cause for join in members if join.cause]
        silent = {host for it in causes if it.kind in ("silent", "slow") for host in it.hosts}
        came = {rank for join in members for rank in join.ranks}
        blamed = {host for join in members for host in join.unreachable}
        blamed -= {it.host for it in formed.membership.members}
        for it in old.membership.members if came else ():
            if it.host in blamed or not came.issuperset(it.ranks):
                cost_s = old.membership.silence_s if it.host in silent else tuning.CRASH_S
                self.faults.note_loss(it.host, it.incarnation, launch, cost_s, now_s)
            elif it.host in drained and it.host not in ordered:
                moves.note_drain(it, formed, now_s)

    def note_step(self, record: Record) -> None:
        """This generation has made its first. If a move formed it, that has now shown its cost."""
        moves = Moves(self._moves, record)
        for it in moves.all[-1:]:
            is_its = it.to and it.generation + 1 == record.membership.generation
            if is_its and not it.cost_s and it.at_s > self._began_s:
                step_s = max((each.span_s for each in self._stepping_for(record)), default=0.0)
                moves.amend(it, cost_s=max(self._now() - it.at_s - step_s, tuning.MOVE_S))

    def _treat(
        self,
        moves: Moves,
        launch: Diagnosis,
        account: Account,
        spares: Collection[str],
        is_wanted: bool,
    ) -> str:
        """Returns why the host stays, or nothing if its ranks are to move."""
        now_s = self._now()
        sick = _verdict(launch, account, now_s)
        # This leader cannot know what happened before its first heartbeats.
        is_old = account.since_s < self._began_s + tuning.CURRENT_S
        earlier = moves.followed_by(sick, account.since_s, tuning.UNSEEN_S * is_old)
        # A spare that has been sick itself is the likelier cause, but only once.
        if earlier and (moves.like(sick)[1:] or not self.faults.was_sick(sick.host)):
            share, came_along = max(earlier.share, sick.share), earlier.to == sick.host
            moves.amend(earlier, was_futile=True, came_along=came_along, share=share)
            self.faults.pardon(earlier.host)
            details = {"job": sick.job, "host": earlier.host, "to": sick.host}
            log.warning("a move did not help", extra=details | {"evidence": sick.evidence})
        if sick.host in moves.leaving(now_s):
            return ""
        if objection := moves.objection(sick, now_s):
            return objection
        if not is_wanted:
            return "the job has replace_sick=False"
        if not (fit := sum(not self._is_unwell(host) for host in spares)):
            return "the job's spares have lately failed too" if spares else NO_SPARE
        others = launch.shares_beside(account, now_s)
        left = max(sorted(others.values(), reverse=True)[fit - 1 :], default=0.0)
        if sick.share - left <= tuning.TOLERANCE / 2:
            return "more hosts are as slow than the job has spares"
        if now_s > account.costly_s + max(tuning.CURRENT_S, account.span_s):
            return "it may have healed"
        named = nlargest(tuning.NAMED_HOSTS, others, key=others.__getitem__)
        evidence = {"symptom": sick.symptom, "share": sick.share, "others": tuple(named)}
        moves.order(sick.host, sick.evidence, now_s, **evidence)
        return ""

    def _is_unwell(self, host: str) -> bool:
        return host in self._stalling or self.faults.is_resting(host, self._now())

    def _stepping_for(self, record: Record) -> Iterator[Diagnosis]:
        """A `Job`'s steps are made by its workers, which have a launch of their own."""
        for name, it in self._launches.items():
            is_workers = it.job == record.membership.job and works_for(name, record.launch_id)
            if is_workers or name == record.membership.group:
                yield it


def _verdict(launch: Diagnosis, account: Account, now_s: float) -> SickHost:
    share, for_s = launch.share_of(account, now_s), account.heard_s - account.since_s
    return SickHost(launch.job, account.host, account.symptom, share, for_s)
