"""Which solve starts next, how thorough it is, and when a fallback is better. No I/O.

The queue holds no requests of its own: it is the needs that have a priority. So it is as durable
as the jobs and groups are, a burst of changes collapses into one entry, and a solve is set up for
the conditions at the moment that it starts.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from enum import Enum

from timeweave.control.planning.batches import batch_of, go_together
from timeweave.control.planning.needs import Need, Priority
from timeweave.control.state.records import Demand

# How long each may wait for a real schedule. A step fails after 30 s without any.
BLOCKED_PATIENCE_S, PATIENCE_S = (1.0, 4.0), 8.0
PATIENCE_A_CALL_S = 0.008  # more for a batch, whose fallback would take about as long again
BACKLOG_PATIENCE_S = 3.0  # for a worker, behind other submits
SETTLE_S = 0.5  # shares must be still for this long before they cause a replan,
MAX_UNSETTLED_S = 3.0  # or a running group must have waited for this long
# Rates that keep changing are left to the coordinator. Replans take processor time and restart its
# work, which makes measurements noisier still. So past a few, each waits twice as long as the last.
FREE_REPAIRS, MOST_REPAIR_GAP_S, REPAIR_FORGOTTEN_S = 4, 30.0, 20.0
CALM_S = 2.0  # without urgent work, before a second look
HASTY_FROM_HOSTS = 128
# The groups of a job ask one after another. A batch starts once none has for this long, or else
# when its first has waited so long.
GATHER_S, MAX_GATHER_S = 0.15, 2.5
MAX_PUBLISHING = 64  # solves that have left their workers, and wait for the disks

URGENT = (Priority.BLOCKED, Priority.REPAIR, Priority.SUBMIT)
Kind = tuple[str, int]


class Effort(Enum):
    FALLBACK = "fallback"
    HASTY = "hasty"  # the scalable planner alone: most of the gain in a part of the time
    THOROUGH = "thorough"


@dataclass(eq=False)
class Solving:
    need: Need
    priority: Priority
    effort: Effort
    problem: int  # the need's, at the start
    began_s: float
    working: bool = True  # it holds a lane
    batch: dict[Need, int] = field(default_factory=dict)  # if joint: all, with their problems
    is_sent: bool = False  # a batch's task has been made
    advanced_s: float = 0.0  # when some of a batch were last published

    @property
    def needs(self) -> Collection[Need]:
        return self.batch or [self.need]

    @property
    def demand(self) -> Demand:
        return self.need.demand

    @property
    def fallback(self) -> bool:
        return self.effort is Effort.FALLBACK

    def is_stuck(self, now_s: float) -> bool:
        patience_s = PATIENCE_S + PATIENCE_A_CALL_S * len(self.batch)
        return now_s - max(self.began_s, self.advanced_s) > patience_s


class Queue:
    def __init__(self, lanes: int) -> None:
        self.solving: list[Solving] = []
        self._lanes = lanes
        # By priority and job, in the order of their turns.
        self._waiting: list[dict[str, dict[Need, None]]] = [{} for _ in Priority]
        self._filed: dict[Need, Priority] = {}
        self._kinds: list[Counter[Kind]] = [Counter() for _ in Priority]
        self._took_s: dict[Kind, float] = {}
        self._urgent_s = float("-inf")  # when there last was such work
        self.fault_s = float("-inf")  # of the latest; infinite until all that it hit are filed
        self._starved = False  # somebody who waits for a schedule found no lane

    def __iter__(self) -> Iterator[Need]:
        return iter(self._filed)

    @property
    def has_blocked(self) -> bool:
        return bool(self._waiting[Priority.BLOCKED])

    @property
    def has_blocked_to_start(self) -> bool:
        """Whether some need of a flow is blocked, and no worker has been given it yet."""
        given = {need for solve in self.solving if solve.is_sent for need in solve.batch}
        waiting = (need for needs in self._waiting[Priority.BLOCKED].values() for need in needs)
        return any(need.joint and need not in given for need in waiting)

    def file(self, need: Need) -> None:
        """Call it whenever a need's priority may have changed."""
        before = self._filed.get(need)
        if before is need.priority:
            return
        if before is not None:
            del self._filed[need], self._waiting[before][need.job][need]
            self._kinds[before][_kind(need.demand)] -= 1
            if not self._waiting[before][need.job]:
                del self._waiting[before][need.job]
        if need.priority is not None:
            self._filed[need] = need.priority
            self._waiting[need.priority].setdefault(need.job, {})[need] = None
            self._kinds[need.priority][_kind(need.demand)] += 1

    def start_some(self, now_s: float, reshared_s: float) -> list[Solving]:
        """The solves to start now. The caller takes each out of `solving` when it ends."""
        started: list[Solving] = []
        self._starved = False
        for priority in Priority:
            if any(solve.priority in URGENT for solve in self.solving):
                self._urgent_s = now_s
            if priority is Priority.SECOND_LOOK and now_s < self._urgent_s + CALM_S:
                break
            while len(self.solving) < self._lanes + MAX_PUBLISHING and (
                solve := self._next(priority, now_s, now_s - reshared_s >= SETTLE_S)
            ):
                self.solving.append(solve)
                started.append(solve)
                for need in solve.needs if priority is Priority.REPAIR else ():
                    _count_repair(need, now_s)
                turns = self._waiting[priority]
                turns[solve.need.job] = turns.pop(solve.need.job)
        return started

    def in_the_way(self) -> Solving | None:
        """An overtaken solve, or one that keeps a lane from more urgent work."""
        for solve in sorted(self._working(), key=lambda solve: solve.priority)[::-1]:
            wanted = [need for need in solve.needs if need.priority is not None]
            if solve.fallback and not any(need.desperate for need in wanted):
                return solve
            if solve.need.joint and not solve.batch:
                return solve
            if self._starved and (solve.effort is Effort.THOROUGH or not wanted):
                solve.need.hurried = True
                return solve
        return None

    def learn(self, solve: Solving, took_s: float) -> None:
        if solve.effort is Effort.HASTY and not solve.batch:
            kind = _kind(solve.demand)
            self._took_s[kind] = (self._took_s.get(kind, took_s) + took_s) / 2

    def _next(self, priority: Priority, now_s: float, settled: bool) -> Solving | None:
        """The next solve in this class. Jobs take turns, however many schedules each asks for."""
        has_lane, for_fallback = self._has_lane(priority), self._has_fallback_lane(priority, now_s)
        if not self._waiting[priority] or not (has_lane or for_fallback):
            self._starved |= priority in URGENT and self._count(priority) > self._lanes
            return None
        backlog_s = self._backlog_s(priority)
        under_way: dict[Demand, list[Solving]] = {}
        for solve in self.solving:
            if not solve.batch:
                under_way.setdefault(solve.demand, []).append(solve)
        for needs in self._waiting[priority].values():
            if joint := self._next_batch(needs, priority, now_s, settled):
                is_late = now_s - joint.need.since_s > BACKLOG_PATIENCE_S
                if is_late and joint.need.desperate and not has_lane:
                    joint.effort = Effort.FALLBACK
                if for_fallback if joint.fallback else has_lane:
                    wanted = (it for it in joint.batch if it.desperate or not joint.fallback)
                    joint.batch = {need: need.problem for need in wanted}
                    return joint
                self._starved |= priority in URGENT
                return None
            for need in self._longest_first(needs) if has_lane else needs:
                if need.joint:
                    continue
                same, resting = under_way.get(need.demand, []), now_s < need.retry_at_s
                if resting and (need.hopeless or need.stalled):
                    continue
                if any(s.fallback or not s.working for s in same):
                    continue
                waited_s = now_s - need.since_s
                if need.desperate and _out_of_patience(need, waited_s, backlog_s, same):
                    if for_fallback:
                        return Solving(need, priority, Effort.FALLBACK, need.problem, now_s)
                    self._starved = True
                    return None
                if priority is Priority.REPAIR and now_s < need.repaired_s + _repair_gap_s(need):
                    continue
                if resting or _covered(need, same) or not (settled or _pressing(need, waited_s)):
                    continue
                if has_lane:
                    return Solving(need, priority, self._effort(need), need.problem, now_s)
                self._starved |= priority <= Priority.SUBMIT
                return None
        return None

    def _next_batch(
        self, needs: Collection[Need], priority: Priority, now_s: float, settled: bool
    ) -> Solving | None:
        """A flow is laid beside its job's other plans, so it waits while those are being made."""
        left = [need for need in needs if need.joint and not _rests(need, now_s)]
        while left:
            first = max(left, key=lambda need: need.demand.host_bytes)
            left = [need for need in left if not go_together(first, need)]
            same = [it for it in self.solving if it.batch and go_together(it.need, first)]
            if priority in URGENT:
                same = [it for it in same if it.priority in URGENT]
            stuck = all(it.is_stuck(now_s) for it in same)
            if same and not (stuck and len(same) == 1 and first.desperate):
                continue
            fellows = self._fellows(first, priority)
            if priority in URGENT:  # otherwise a flow's fallbacks are all replaced at once
                fellows = (it for it in fellows if not _rests(it, now_s))
            batch = batch_of(first, fellows)
            waits_s = [now_s - need.since_s for need in batch]
            is_broken = all(need.is_broken_flow for need in batch)
            calm_s = now_s - self.fault_s if is_broken else min(waits_s)
            gathered = calm_s >= GATHER_S or max(waits_s) >= MAX_GATHER_S
            if gathered and (settled or _pressing(first, max(waits_s))):
                effort = Effort.THOROUGH if priority is Priority.SECOND_LOOK else Effort.HASTY
                effort, problems = (
                    Effort.FALLBACK if same else effort,
                    {n: n.problem for n in batch},
                )
                return Solving(first, priority, effort, first.problem, now_s, batch=problems)
            if priority in URGENT:  # it starts in a moment
                self._urgent_s = now_s
        return None

    def _fellows(self, need: Need, priority: Priority) -> Iterator[Need]:
        """Those of its job that wait too. A second look is no reason to join more urgent work.

        Nothing joins the repair of broken flows, which could then not be a short search.
        """
        for other in Priority:
            joins = priority < other < Priority.SECOND_LOOK and not need.is_broken_flow
            if other is priority or joins:
                yield from self._waiting[other].get(need.job, ())

    def _longest_first(self, needs: Collection[Need]) -> Iterator[Need]:
        """A job waits for its longest solve, so that starts beside the shorter ones, not after."""
        largest = max(needs, key=lambda need: len(need.demand.hosts))
        beside = [len(s.demand.hosts) for s in self._working() if s.need.job == largest.job]
        if beside and max(beside) < len(largest.demand.hosts):
            yield largest
        yield from needs

    def _effort(self, need: Need) -> Effort:
        """A submit waits for every method only if it is small and keeps nobody else waiting."""
        small = len(need.demand.hosts) < HASTY_FROM_HOSTS
        calm = self._count(Priority.BLOCKED) + self._count(Priority.SUBMIT) < self._lanes
        if need.priority is Priority.SUBMIT and small and calm and not need.hurried:
            return Effort.THOROUGH
        return Effort.THOROUGH if need.priority is Priority.SECOND_LOOK else Effort.HASTY

    def _has_fallback_lane(self, priority: Priority, now_s: float) -> bool:
        """Slow solves may fill every lane, and must not keep out their own fallbacks.

        Nor must a few fallbacks that are slow themselves keep out that of a group with no schedule.
        """
        working = self._working()
        rivals = [s for s in working if s.fallback and s.priority <= priority]
        if priority is Priority.BLOCKED and len(rivals) <= self._lanes:
            rivals = [s for s in rivals if now_s - s.began_s < BLOCKED_PATIENCE_S[1]]
        return not rivals or len(working) < self._lanes

    def _has_lane(self, priority: Priority) -> bool:
        """One lane is kept for running groups in trouble, and for fallbacks."""
        working = self._working()
        if len(working) >= self._lanes:
            return False
        slow = [s.priority for s in working if not s.fallback and s.priority > Priority.REPAIR]
        if priority is Priority.SECOND_LOOK and slow.count(priority) >= self._lanes // 2:
            return False
        return priority <= Priority.REPAIR or len(slow) < self._lanes - 1

    def _backlog_s(self, priority: Priority) -> float:
        """How long the whole of this class will take, if it does not fit in the lanes."""
        if self._count(priority) < self._lanes:
            return 0.0
        kinds = self._kinds[priority].items()
        work_s = sum(count * self._took_s.get(k, typical_s(0.75 * 2 ** k[1])) for k, count in kinds)
        return work_s / (self._lanes - 1)

    def _count(self, priority: Priority) -> int:
        return self._kinds[priority].total()

    def _working(self) -> list[Solving]:
        return [solve for solve in self.solving if solve.working]


def _out_of_patience(need: Need, waited_s: float, backlog_s: float, same: list[Solving]) -> bool:
    usual_s = typical_s(len(need.demand.hosts), need.demand.is_wide)
    patience_s = PATIENCE_S if same else BACKLOG_PATIENCE_S
    if need.priority is Priority.BLOCKED:
        least_s, most_s = BLOCKED_PATIENCE_S
        patience_s = min(max(least_s, 3 * usual_s), most_s)
    expected_s = max(waited_s, usual_s) if same else waited_s + backlog_s
    return need.failures > 0 or expected_s > patience_s


def _pressing(need: Need, waited_s: float) -> bool:
    """Whether to solve even though shares are still changing."""
    if need.priority in URGENT:
        return True
    fallback = need.plan is not None and need.plan.facts.fallback
    return (fallback or bool(need.groups)) and waited_s >= MAX_UNSETTLED_S


def _rests(need: Need, now_s: float) -> bool:
    repaired = need.priority is Priority.REPAIR and now_s < need.repaired_s + _repair_gap_s(need)
    return repaired or (now_s < need.retry_at_s and not need.desperate)


def _count_repair(need: Need, now_s: float) -> None:
    quiet_s = max(now_s - need.repaired_s - _repair_gap_s(need), 0.0)
    need.repairs = max(need.repairs - quiet_s / REPAIR_FORGOTTEN_S, 0.0) + 1
    need.repairs, need.repaired_s = min(need.repairs, FREE_REPAIRS + 8), now_s


def _repair_gap_s(need: Need) -> float:
    excess = need.repairs - FREE_REPAIRS
    return min(2**excess, MOST_REPAIR_GAP_S) if excess > -0.5 else 0.0


def typical_s(hosts: float, wide: bool = False) -> float:
    """What a hasty solve takes."""
    return 0.3 + 2 * (hosts / 1024) ** 2 if wide else 0.02 + (hosts / 256) ** 2


def _kind(demand: Demand) -> Kind:
    """Its hosts are from half of 2 ** n up to that."""
    return demand.collective, (len(demand.hosts) - 1).bit_length()


def _covered(need: Need, solves: list[Solving]) -> bool:
    """Whether to wait for a running solve of the same demand, which may be another job's."""
    if need.priority not in URGENT or len(solves) > 1:
        return bool(solves)
    return any(s.problem == need.problem and s.priority < Priority.SECOND_LOOK for s in solves)
