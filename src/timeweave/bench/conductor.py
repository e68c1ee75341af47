"""Leads the rank programs through a run's steps, its faults and the recoveries after them.

A step has four phases, and none starts anywhere before the one before has ended everywhere: fill
the inputs, wait for a common start time, call, check. So nothing else runs while it is timed.

Each attempt at a step is one *turn*: one call of the `compute` that the ranks gave to
`timeweave.run`. That commits the turn, reforms after a failure and takes hosts back. The conductor
only watches who begins the next turn, and with what state.
"""

from __future__ import annotations

import math
import statistics
import time
from collections.abc import Callable, Container
from dataclasses import dataclass, field

from timeweave.bench.crew import Crew
from timeweave.bench.messages import Check, Checked, Failed, Go, Prepare, Timed, Waiting, extended
from timeweave.bench.timeline import Timeline
from timeweave.errors import TimeweaveError
from timeweave.testbed.counters import Costs, Counters

COMMIT_FAILED = "the commit after the call failed"
MAX_TRIES = 5
SETUP_S = 600.0
RECOVERY_S = 90.0  # for a commit to fail, and the survivors to begin the next turn
RETURN_S = 60.0  # how long a step waits for the hosts that a repair has brought back
IDLE_TURN_S = 0.1  # between the empty turns that pass meanwhile
STRAGGLER_S = 1.0  # then those who wait commit an empty turn, in case the others are reforming
UPGRADE_S = 120.0  # how long warm-up steps may wait for a fallback to be replaced
LEAD_S = 0.004  # from sending the start time to the start, with LEAD_PER_HOST_S
LEAD_PER_HOST_S = 0.0002


class Stopped(TimeweaveError):
    """The run cannot go on."""


@dataclass
class Attempt:
    """One try at one step. A paused host's reports are added when it wakes."""

    step: int  # negative for a warm-up
    hosts: tuple[str, ...]
    timed: dict[str, Timed]
    checked: dict[str, Checked]
    start_s: float
    hung: list[str] = field(default_factory=list)
    counts: bool = False
    costs: Costs | None = None
    reform_s: float | None = None  # from the error to the survivors' next turn
    over_s: float = -math.inf  # when the next turn began
    failed: dict[str, Failed] = field(default_factory=dict)  # what `run` heard, if it did not count
    strayed: list[str] = field(default_factory=list)  # hosts with a wrong state after it

    @property
    def error(self) -> str:
        reports: list[Timed | Failed] = [*self.timed.values(), *self.failed.values()]
        own = next((each.error for each in reports if each.error), "")
        return own or ("" if self.counts or self.hung else COMMIT_FAILED)

    @property
    def time_s(self) -> float:
        """From the last rank's call to the last rank's return."""
        reports = self.timed.values()
        return max(each.return_s for each in reports) - max(each.call_s for each in reports)


class Conductor:
    def __init__(
        self,
        crew: Crew,
        timeline: Timeline,
        hosts: tuple[str, ...],
        bound_s: float,
        on_attempt: Callable[[Attempt], None],
        together: Callable[[], object],
        count: Callable[[], Counters],
    ) -> None:
        """`together` is called just before each timed step, so that jobs can start at once."""
        self.attempts: list[Attempt] = []
        self._crew = crew
        self._timeline = timeline
        self._members = hosts
        self._all_hosts = set(hosts)
        self._repairs_seen = 0
        self._turn = (-1, -1)
        self._history = 0
        self._bound_s = bound_s
        self._patience_s = max(120.0, 60 * bound_s)
        self._on_attempt = on_attempt
        self._together = together
        self._count = count

    def gather_ranks(self, one_has_exited: Callable[[], bool]) -> None:
        crew = self._crew
        crew.wait(lambda: len(crew.waiting) == len(self._members) or one_has_exited(), SETUP_S)
        if absent := [host for host in self._members if host not in crew.waiting]:
            raise Stopped(f"the rank program did not start on {', '.join(absent[:8])}")
        self._turn = crew.waiting[self._members[0]].turn

    def warm_up(self, steps: int, least_s: float = 0) -> None:
        """Untimed steps, which plan and open connections; more while they run on a fallback."""
        start_s = time.monotonic()
        deadline = start_s + UPGRADE_S
        done = 0
        while (
            done < steps
            or time.monotonic() < start_s + least_s
            or (steps and self._on_fallback() and time.monotonic() < deadline)
        ):
            done += 1
            self.step(-done)

    def step(self, step: int) -> None:
        """Run a step, and repeat it among the survivors until it counts."""
        self._timeline.before_step(step)
        self._await_returning_hosts()
        for tries in range(MAX_TRIES):
            attempt = self._attempt(step, first=not tries)
            try:
                if attempt.hung:
                    raise Stopped(f"step {step} did not return on {', '.join(attempt.hung[:8])}")
                self._commit(attempt)
            finally:
                self._on_attempt(attempt)
            if attempt.counts:
                return
        raise Stopped(f"step {step} failed {MAX_TRIES} times")

    def _on_fallback(self) -> bool:
        return any(each.fallback for each in self.attempts[-1].timed.values())

    def _attempt(self, step: int, first: bool) -> Attempt:
        crew, hosts, serial = self._crew, self._members, len(self.attempts)
        crew.tell(hosts, Prepare(serial, step))
        if late := self._wait_for(crew.ready[serial], SETUP_S):
            raise Stopped(f"{', '.join(late[:8])} did not fill its buffers")
        before = self._count()
        if first and step >= 0:
            self._together()
            self._timeline.start_step(step)
        start_s = time.monotonic() + LEAD_S + LEAD_PER_HOST_S * len(hosts)
        crew.tell(hosts, Go(serial, start_s))
        if first:
            self._timeline.arm(step, start_s, self._usual_s())
        attempt = Attempt(step, hosts, crew.timed[serial], crew.checked[serial], start_s)
        self.attempts.append(attempt)
        attempt.hung = self._wait_for(attempt.timed, self._patience_s)
        attempt.costs = Costs.between(before, self._count())
        self._timeline.end_step()
        if not attempt.timed:
            raise Stopped(f"no rank returned from step {step}")
        if not attempt.hung:
            crew.tell(hosts, Check(serial))
            attempt.hung = self._wait_for(attempt.checked, SETUP_S)
        return attempt

    def _usual_s(self) -> float:
        """How long the next step should take. The very first also waits for a plan."""
        recent = [attempt.time_s for attempt in self.attempts[1:] if attempt.counts][-3:]
        return statistics.median_low(recent) if recent else self._bound_s

    def _wait_for(self, reported: Container[str], timeout_s: float) -> list[str]:
        """Wait for every member that is running. Returns those that did not report in time."""
        crew = self._crew

        def missing() -> list[str]:
            stopped = self._timeline.stopped_hosts()
            running = (host for host in self._members if host in crew.waiting)
            return [host for host in running if host not in reported and host not in stopped]

        crew.wait(lambda: not missing(), timeout_s)
        return missing()

    def _commit(self, attempt: Attempt) -> None:
        """The attempt counts if the ranks have applied it to their state."""
        ended_s, if_counted = time.monotonic(), extended(self._history, len(self.attempts) - 1)
        self._crew.failed.clear()
        try:
            self._next_turn()
        finally:
            attempt.over_s = time.monotonic()
            attempt.failed = {h: f for h, f in self._crew.failed.items() if h in attempt.checked}
        has_results = not any(each.error for each in attempt.timed.values())
        if has_results and self._crew.waiting[self._members[0]].history == if_counted:
            attempt.counts, attempt.failed, self._history = True, {}, if_counted
        else:
            heard_s = min((each.at_s for each in attempt.failed.values()), default=ended_s)
            attempt.reform_s = attempt.over_s - heard_s
        self._check_states()

    def _check_states(self) -> None:
        waiting = self._crew.waiting
        if strayed := [host for host in self._members if waiting[host].history != self._history]:
            self.attempts[-1].strayed = strayed
            raise Stopped("the ranks' states have gone wrong")

    def _next_turn(self) -> None:
        """End this turn, and block until all the members of a later one are waiting in it."""
        crew, deadline = self._crew, time.monotonic() + RECOVERY_S
        while crew.wait(self._latest_turn, deadline - time.monotonic()):
            is_whole = crew.wait(self._is_whole, STRAGGLER_S)
            if latest := self._latest_turn():
                self._members, self._turn = latest.hosts, latest.turn
            if is_whole:
                return
            if time.monotonic() > deadline:
                break
        raise Stopped(f"the survivors formed no group within {RECOVERY_S:.0f} s")

    def _latest_turn(self) -> Waiting | None:
        """One that has begun since the last. A host that is still in an earlier one is let go."""
        crew = self._crew
        crew.end_turn([host for host, each in crew.waiting.items() if each.turn <= self._turn])
        return max(crew.waiting.values(), key=lambda each: each.turn, default=None)

    def _is_whole(self) -> bool:
        latest, waiting = self._latest_turn(), self._crew.waiting
        return latest is not None and all(
            host in waiting and waiting[host].turn == latest.turn for host in latest.hosts
        )

    def _await_returning_hosts(self) -> None:
        """Short steps would all be over before a rank program is up, so empty turns pass."""
        # A host that was left out may have no way to the others, so only a repair is a reason.
        repairs = sum(each.end_s < math.inf for each in self._timeline.injections)
        if repairs == self._repairs_seen:
            return
        self._repairs_seen, deadline = repairs, time.monotonic() + RETURN_S
        expected = self._all_hosts - self._timeline.isolated_hosts()
        while not expected.issubset(self._members) and time.monotonic() < deadline:
            time.sleep(IDLE_TURN_S)
            self._next_turn()
            self._check_states()
