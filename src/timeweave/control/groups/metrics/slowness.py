"""What agents' heartbeats have lately said about slow steps and their own stalls."""

from __future__ import annotations

import time
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from heapq import nlargest
from itertools import takewhile

from cachetools import TTLCache
from msgspec.structs import replace

from timeweave.model.documents import unknown
from timeweave.remote.connection import Refused
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S, Heartbeat, SlowStep, Stall, Why

KEPT_S = 600.0
LATELY_S = 60.0  # before a job's last known step
CURRENT_S = 10.0  # for which a step speaks for the links that it met
MAX_STEPS, MAX_STEPS_A_JOB, MAX_STALLS = 1 << 17, 1 << 14, 1 << 14
FLAPPING_S = 120.0  # round a step, within which a link that dies twice flaps
LOSSY = 0.005  # of a host's packets: full queues drop fewer
OVERRUN = 1.3  # of its plan, which a healthy step keeps within
MAX_HOPS = 16  # of a wait, back through the groups

Steps = dict[tuple[int, int], SlowStep]  # by group and number; the latest last


class Slowness:
    """Times are moved to this controller's clock as they come."""

    def __init__(self) -> None:
        self._steps: TTLCache[str, Steps] = TTLCache(MAX_STEPS, KEPT_S, getsizeof=len)
        self._stalls: deque[tuple[str, Stall]] = deque(maxlen=MAX_STALLS)
        self._told_s: dict[str, tuple[int, float]] = {}  # by host: whose clock, and its last beat
        self._deaths: deque[tuple[float, str]] = deque(maxlen=MAX_STALLS)  # of links, as reported
        self._losses: deque[tuple[float, str, float]] = deque(maxlen=MAX_STALLS)
        self.lossy_links: dict[str, float] = {}

    def note_dead(self, links: Iterable[str]) -> None:
        self._deaths.extend((time.monotonic(), link) for link in links)

    def note_losses(self, shares: Mapping[str, float]) -> None:
        """Of links' packets, by a coordinator. A share of 0 clears the link."""
        self.lossy_links = {
            name: it for name, it in (self.lossy_links | dict(shares)).items() if it
        }

    def hear(self, heartbeat: Heartbeat) -> None:
        host, counters = heartbeat.agent.host, heartbeat.counters
        incarnation, told_s = self._told_s.get(host, (None, 0.0))
        since_s = told_s if incarnation == heartbeat.agent.incarnation else float("-inf")
        self._told_s[host] = heartbeat.agent.incarnation, heartbeat.now_s
        shift_s = time.monotonic() - heartbeat.now_s
        if counters.lost_share >= LOSSY:
            self._losses.append((time.monotonic(), host, counters.lost_share))
        for stall in counters.stalls:
            if stall.ended_s > since_s:
                self._stalls.append((host, replace(stall, ended_s=stall.ended_s + shift_s)))
        for step in counters.slow_steps:
            if step.committed_s > since_s:
                steps = self._steps.pop(step.job, {})
                group = step.group if heartbeat.release else ""  # or it is the name to join it by
                moved = replace(step, committed_s=step.committed_s + shift_s, group=group)
                steps[step.group_id, step.step] = moved
                self._steps[step.job] = _thinned(steps) if len(steps) > MAX_STEPS_A_JOB else steps

    def slow_links(self) -> dict[str, float]:
        """The share left of those that each job's steps last met, by its coordinator."""
        since_s = time.monotonic() - CURRENT_S
        lately = (
            takewhile(lambda step: step.committed_s > since_s, reversed(steps.values()))
            for steps in self._steps.values()
        )
        met = (next((s.slow_links for s in steps if s.slow_links), {}) for steps in lately)
        return {name: left for links in met for name, left in links.items()}

    def why(self, job: str, number: int | None, lately_s: float = LATELY_S) -> list[Why]:
        """A job's step of this number, or else the one that lately overran its plan the most.

        After it comes the step that held up its last rank, and so on.
        """
        known = self._of_job(job)
        last_s = max(it.committed_s for it in known.values())
        steps = [it for it in known.values() if it.committed_s > last_s - lately_s]
        if number is not None and not (steps := [it for it in known.values() if it.step == number]):
            near = sorted({step for _, step in known}, key=lambda other: abs(other - number))[:3]
            raise Refused(
                f"step {number} is not on record, which holds each group's slowest step of each "
                f"second; the nearest are {', '.join(map(str, near))}",
                404,
            )
        # A first call waits for its schedule, which is seldom what somebody is asking about.
        chain = [max(steps, key=lambda it: (not it.planning_s, it.took_s - it.planned_s))]
        while len(chain) < MAX_HOPS and (earlier := _holder_of(chain, known)):
            chain.append(earlier)
        chain = [
            replace(it, slow_links=self._died_in(it) | _settled_links(it, known)) for it in chain
        ]
        whys = list(map(self._explain, chain))
        for why in whys:
            own = [it for it in known.values() if it.group_id == why.step.group_id]
            since_s = own[-1].committed_s - CURRENT_S  # a rating can lapse for a step or two
            still = {name for it in own if it.committed_s > since_s for name in it.slow_links}
            is_past = why.step.committed_s <= since_s
            why.healed = [name for name in why.step.slow_links if is_past and name not in still]
        return whys

    def latest_job(self, job: str) -> str:
        """This one, or if none is named, the last to step. Raises Refused."""
        return next(iter(self._of_job(job).values())).job

    def _explain(self, step: SlowStep) -> Why:
        why = Why(step, time.monotonic() - step.committed_s, self._stalls_in(step))
        why.lossy_links = self.lossy_links
        near = (link for at_s, link in self._deaths if abs(at_s - step.committed_s) < FLAPPING_S)
        why.flapping = {link: count for link, count in Counter(near).items() if count > 1}
        for at_s, host, share in self._losses:
            if -step.took_s < at_s - step.committed_s < HEARTBEAT_EVERY_S:
                why.losses[host] = max(why.losses.get(host, 0.0), share)
        return why

    def _of_job(self, job: str) -> Steps:
        if job and job not in self._steps:
            problem = unknown("job", job, self._steps)
            raise Refused(f"{problem}, among those that lately stepped", 404)
        if not (jobs := [self._steps[job]] if job else list(self._steps.values())):
            raise Refused("no job has lately committed a step", 404)
        return max(jobs, key=lambda steps: max(it.committed_s for it in steps.values()))

    def _died_in(self, step: SlowStep) -> dict[str, float]:
        """A link that flaps may be back by the end of the step that it held up."""
        began_s = step.committed_s - step.took_s
        return {link: 0.0 for at_s, link in self._deaths if began_s < at_s <= step.committed_s}

    def _stalls_in(self, step: SlowStep) -> dict[str, float]:
        stalls: dict[str, float] = {}
        for host, stall in self._stalls:
            began_s = max(stall.ended_s - stall.for_s, step.committed_s - step.took_s)
            if (overlap_s := min(stall.ended_s, step.committed_s) - began_s) > 0:
                stalls[host] = stalls.get(host, 0.0) + overlap_s
        return stalls


def _holder_of(chain: list[SlowStep], known: Steps) -> SlowStep | None:
    """Where that very step is not on record, a slower one of the same second is."""
    if not (held := chain[-1].held_up):
        return None
    steps = (it for (group, _), it in known.items() if group == held.group_id)
    found = min(steps, key=lambda it: abs(it.step - held.step), default=None)
    return None if found in chain else found


def _settled_links(step: SlowStep, known: Steps) -> dict[str, float]:
    """The step that a fault strikes has the roughest estimates, and the next ones correct them.

    Busy agents rate nothing, so it may have none, and then takes the first that its slow run has.
    """
    until_s, met = step.committed_s + CURRENT_S, step.slow_links
    later = [it for it in known.values() if step.committed_s < it.committed_s < until_s]
    for it in [step, *(it for it in later if it.group_id == step.group_id)]:
        if (met := it.slow_links) or it.took_s - it.late_s < OVERRUN * it.planned_s:
            break
    same = (it.slow_links for it in reversed(later) if it.slow_links.keys() & met.keys())
    return next(same, met)


def _thinned(steps: Steps) -> Steps:
    """The latest quarter, and the slowest."""
    quarter = len(steps) // 4
    kept = {*nlargest(quarter, steps, key=lambda key: steps[key].took_s), *list(steps)[-quarter:]}
    return {key: step for key, step in steps.items() if key in kept}
