"""Which published version a job should have for a demand, and how badly it needs another."""

from __future__ import annotations

import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum

import numpy as np
from msgspec.structs import replace

from timeweave.control.planning.conditions import Conditions, Standing, Yardstick
from timeweave.control.planning.sharing import NO_LINKS, union
from timeweave.control.state.records import Basis, Demand, Facts, Pin, Plan, pack_roughly

WORTH_A_SWITCH, WORTH_MANY_ROUTES = 0.99, 0.8  # the most of the running plan's time
MANY_ROUTES_A_HOST = 512
FIRST_RETRY_S, LAST_RETRY_S, STALLED_RETRY_S = 2.0, 600.0, 3.0
UNVERIFIED_PIN_S = 10.0  # for which a pin holds on a new topology. Hundreds take minutes to verify


class Priority(IntEnum):
    BLOCKED = 0  # a running group has no schedule that it can use
    REPAIR = 1  # a running group's links have changed
    SUBMIT = 2  # a request waits for its answer
    IMPROVE = 3  # a running group has a fallback, or a plan for other shares
    UPGRADE = 4  # the same for a job that is not running
    SECOND_LOOK = 5  # at a plan that was made in haste


def worth_a_switch(held: Plan, found: Facts, slowdown: float = 1.0) -> bool:
    """Planned times leave out what it costs to open and to serve very many connections."""
    many = max(MANY_ROUTES_A_HOST * len(held.demand.hosts), 2 * held.facts.routes)
    worth = WORTH_MANY_ROUTES if found.routes > many else WORTH_A_SWITCH
    return found.finish_s <= worth * held.facts.finish_s * slowdown


@dataclass(eq=False)
class Need:
    """One job's need of a schedule for one demand."""

    job: str
    demand: Demand
    groups: set[str] = field(default_factory=set)  # the live ones that use it
    plan: Plan | None = None
    standing: Standing = Standing.BROKEN
    valid: bool = False  # its plan was verified on the present topology, and is not broken
    links: np.ndarray = field(default_factory=lambda: NO_LINKS)  # that it claims or its plan uses
    problem: int = 0  # as `Conditions.problem`
    joint: bool = False  # it is solved in one flow with others of its job
    copies: int = 1  # the groups that make this call at the same time
    weighed_copies: int = 0  # those for which its flow was balanced; 0 if that is not known
    declined: int | None = None  # the `problem` for which such a flow could not serve it
    forerunner: Plan | None = None  # of its group's last generation, until it has a plan
    contended: bool = False
    pinned: bool = False
    pin_aside: str = ""  # why its job's pin is not in force
    unverified_s: float | None = None  # since when its pin has waited to be verified
    requested: bool = False  # a submit waits for it
    solved: bool = False  # a solve for it has finished since that submit
    hurried: bool = False  # a thorough solve for that submit had to give way
    fresh: str = ""  # the plan that a solve has just found, until the next choice
    priority: Priority | None = None  # None when nothing better is to be had
    since_s: float = field(default_factory=time.monotonic)  # when it got its priority
    repairs: float = 0.0  # lately
    repaired_s: float = 0.0
    failures: int = 0
    retry_at_s: float = 0.0
    error: str = ""
    hopeless: bool = False  # not even a fallback could be had
    stalled: bool = False  # none could, for a fault of the disks or the workers, which may pass
    lacks_room: bool = False  # for a further group, until others have been replanned
    told: tuple[str, str] = ("", "")  # the version and the error in its groups' orders
    _yardsticks: dict[str, Yardstick] = field(default_factory=dict)  # by plan

    @property
    def answered(self) -> bool:
        """Whether the plan will do as the answer to a submit.

        Jobs that arrive in a burst keep changing each other's shares, so a fresh solve is enough.
        """
        return self.plan is not None and (
            self.standing is Standing.CURRENT or (self.solved and self.valid)
        )

    @property
    def unanswered(self) -> bool:
        return self.plan is None or (self.requested and not self.answered)

    @property
    def has_joint_plan(self) -> bool:
        return self.plan is not None and self.plan.facts.joint

    @property
    def is_broken_flow(self) -> bool:
        return self.priority is Priority.BLOCKED and self.has_joint_plan

    @property
    def desperate(self) -> bool:
        """Whether a fallback would be better than what it has."""
        return self.unanswered or self.standing is Standing.BROKEN

    def observe(self, now: Conditions, requested: bool) -> None:
        if now.problem != self.problem:
            self.forgive()
        if requested and not self.requested:
            self.forgive()
            self.solved = self.hurried = False
        self.problem, self.requested = now.problem, requested
        self.contended = bool((now.shares[now.reach.claim] < 1).any())

    def forgive(self) -> None:
        self.failures, self.retry_at_s, self.error, self.hopeless = 0, 0.0, "", False
        self.stalled = False

    def stall(self) -> None:
        """It is tried again soon after the fault has been mended, however long that took."""
        self.stalled = True
        self.retry_at_s = min(self.retry_at_s, time.monotonic() + STALLED_RETRY_S)

    def put_off(self, error: str) -> None:
        wait_s = min(FIRST_RETRY_S * 2 ** min(self.failures, 16), LAST_RETRY_S)
        self.failures, self.stalled = self.failures + 1, False
        self.retry_at_s, self.error = time.monotonic() + wait_s, error

    def choose(self, now: Conditions, plans: Sequence[Plan], pin: Pin | None) -> None:
        """Take the best of the plans for this demand, which come oldest first."""
        keys = {plan.key: plan for plan in plans}
        self._yardsticks = {key: it for key, it in self._yardsticks.items() if key in keys}
        self.plan = keys.get(self.plan.key) if self.plan else None
        pinned = self._pinned(now, keys, pin)
        self.pinned = pinned is not None
        if pinned:
            self.plan, self.standing = pinned, Standing.CURRENT
        elif now.reach.cut_off and self.plan and not self.fresh and now.still_runs(self.plan):
            self.standing = Standing.CURRENT
        else:
            self._take_best(now, plans)
        self.valid = self.plan is not None and now.still_runs(self.plan)
        self.links, self.fresh = now.reach.claim, ""
        if self.plan and self.plan.facts.wiring == now.topology.wiring:
            self.links, self.forerunner = union([self.links, self.plan.facts.used]), None
        priority = self._priority()
        if priority is not self.priority:
            self.priority, self.since_s = priority, time.monotonic()

    def note(self, plan: Plan, basis: Basis) -> None:
        """A solve for this need has found this plan, which may be another job's as well."""
        self.solved, self.fresh = True, plan.key
        self._yardsticks[plan.key] = Yardstick(plan.facts, basis)

    def upholds(self, now: Conditions, found: Facts, basis: Basis) -> bool:
        """Whether what it has is as good as what a solve found, which it is then judged by."""
        held = self.plan
        if held is None or held.facts.fallback or found.fallback or now.breaks(held):
            return False
        if held.facts.joint != found.joint:
            return False
        if not held.basis or held.basis.topology != basis.topology or not held.facts.packed_load:
            return False
        then, factors = Yardstick(held.facts, held.basis), basis.factors
        growth = then.growth(factors, basis.shares)
        slowdown = then.slowdown(growth, peaks=self.standing is Standing.OTHER_RATES)
        if not now.has_buffers_for(held.facts) or worth_a_switch(held, found, slowdown):
            return False
        load, (links, before) = np.zeros(len(factors)), held.facts.load
        load[links] = before / growth[: len(links)]
        facts = replace(found, packed_load=pack_roughly(load))
        self.solved = True
        self._yardsticks[held.key] = Yardstick(facts, basis)
        return True

    def _pinned(self, now: Conditions, plans: Mapping[str, Plan], pin: Pin | None) -> Plan | None:
        """The plan that a pin puts in force now, if any. Otherwise it notes why none."""
        since_s, self.unverified_s, self.pin_aside = self.unverified_s, None, ""
        if pin is None or plans.keys().isdisjoint(pin.plans):
            return None
        if (fit := pin.on(now.file)) is None:  # it stays as it is, while a worker checks it
            self.unverified_s = since_s or time.monotonic()
            is_recent = time.monotonic() < self.unverified_s + UNVERIFIED_PIN_S
            held = self.plan if self.pinned and is_recent else None
            if held and (held.facts.wiring != now.topology.wiring or not now.breaks(held)):
                return held
            self.pin_aside = "it is being verified on the new topology"
        elif (plan := plans.get(fit.plan)) is None:
            self.pin_aside = fit.problem
        elif now.breaks(plan):
            self.pin_aside = now.broken_link(plan)
        elif now.slower_than(Yardstick(plan.facts, fit.basis)):
            self.pin_aside = "a link that it uses is slow"
        else:
            return plan
        return None

    def _standing_of(self, plan: Plan, now: Conditions) -> Standing:
        known = self._yardsticks.get(plan.key)
        if known is None and plan.basis:
            known = self._yardsticks[plan.key] = Yardstick(plan.facts, plan.basis)
        standing = now.standing(plan, known)
        if standing and known and plan.basis and known.basis != plan.basis:
            standing = min(standing, now.standing(plan, Yardstick(plan.facts, plan.basis)))
        return max(standing, Standing.OTHER_SHARE) if self.joint != plan.facts.joint else standing

    def _take_best(self, now: Conditions, plans: Sequence[Plan]) -> None:
        self.standing = self._standing_of(self.plan, now) if self.plan else Standing.BROKEN
        held = self.plan.key if self.plan else ""
        final = self.plan and not self.plan.facts.fallback and not self.plan.rough
        if final and not self.fresh and self._made_for(held, self.standing, now):
            return
        ranked = []
        for age, plan in enumerate(reversed(plans)):
            is_held = plan.key == held
            standing = self.standing if is_held else self._standing_of(plan, now)
            fresh = plan.key == self.fresh and standing is not Standing.BROKEN
            if is_held or fresh or standing <= Standing.OTHER_SHARE:
                broken, fallback = standing is Standing.BROKEN, plan.facts.fallback
                slow = standing is Standing.OTHER_RATES
                # Rates may change during every solve, and a submit must still get its answer.
                is_no_answer = slow and self.requested and not now.still_runs(plan)
                # Among plans that are out of date anyway, a switch would gain little.
                exact = self._made_for(plan.key, standing, now)
                rank = (
                    broken,
                    slow,
                    is_no_answer,
                    fallback,
                    standing,
                    not exact,
                    plan.rough,
                    not fresh,
                    not is_held,
                    age,
                )
                ranked.append((rank, plan, standing))
        _, self.plan, self.standing = min(
            ranked, key=lambda entry: entry[0], default=(None, None, Standing.BROKEN)
        )

    def _made_for(self, plan: str, standing: Standing, now: Conditions) -> bool:
        """So when the links return to an earlier state, its version does."""
        return standing is Standing.CURRENT and now.as_measured_for(self._yardsticks[plan])

    def _priority(self) -> Priority | None:
        if self.groups and self.standing >= Standing.OTHER_RATES:
            return Priority.BLOCKED if self.standing is Standing.BROKEN else Priority.REPAIR
        if self.plan is None or self.unanswered:
            return Priority.SUBMIT
        if self.standing is not Standing.CURRENT or (self.plan.facts.fallback and not self.pinned):
            return Priority.IMPROVE if self.groups else Priority.UPGRADE
        # A contended job's shares will have changed by the time that it runs.
        polish = self.plan.rough and not self.pinned and (self.groups or not self.contended)
        return Priority.SECOND_LOOK if polish else None
