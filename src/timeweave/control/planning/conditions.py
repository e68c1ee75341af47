"""Whether a schedule still suits the cluster, judged without solving.

Let each link's rate be g times what the schedule was planned for. Its time goes with its busiest
link, max(load / g). Its lower bound is a constant over sum(price x rate), so the same certificate
now proves that bound over the mean of g, weighted by price x rate. Their ratio, over what it was,
is the most that a replan can win back. It is 1 if all rates change alike, or only idle links do.

A timetable uses even a lightly loaded link at its full rate at times. So for a change of rates, as
opposed to shares, a link's load counts as halfway between its mean and the busiest link's.
"""

from __future__ import annotations

from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property

import numpy as np

from timeweave.control.planning.reach import Reach
from timeweave.control.planning.rooms import Offer
from timeweave.control.planning.sharing import buffer_shares
from timeweave.control.state.records import Basis, Facts, Plan, pack_by_link
from timeweave.model.topology import Topology

RATE_GAIN = 1.02  # measurements wander by about this much
SHARE_GAIN = 1.05  # shares are a forecast: the coordinator divides the links as steps run
ROUGH_RATIO = 1.02  # a plan that is further than this from its bound might be bettered
FALLBACK_RATIO = 1.1  # one that was cut short further than this from its bound is labelled


class Standing(IntEnum):
    """How a plan stands up to the present conditions, best first."""

    CURRENT = 0
    OTHER_SHARE = 1  # its links work as they did, but its shares differ, or further links are open
    OTHER_RATES = 2
    BROKEN = 3  # it crosses a dead link or something drained, or the wiring has changed


class Yardstick:
    """What a schedule was found good for, on the few links that matter to it."""

    def __init__(self, facts: Facts, basis: Basis) -> None:
        self.facts, self.basis = facts, basis
        factors, shares = basis.factors, basis.shares
        self.links = np.concatenate([facts.load.at, facts.worth.at])
        self.factors, self.shares = factors[self.links], shares[self.links]
        self.working, self.open = np.packbits(factors > 0), np.packbits(factors * shares > 0)

    def slowdown(self, growth: np.ndarray, peaks: bool) -> float:
        """How many times longer it takes, if the rates of `links` have grown so."""
        load = self.facts.load.values + peaks
        if not growth[: len(load)].all():
            return np.inf
        return float((load / growth[: len(load)]).max() / load.max()) if len(load) else 1.0

    def gain(self, growth: np.ndarray, peaks: bool) -> float:
        """The most that a replan can win back."""
        worth, slowdown = self.facts.worth.values, self.slowdown(growth, peaks)
        if slowdown == np.inf or not len(growth):
            return slowdown
        if not len(worth):
            return slowdown * float(growth.max())
        return slowdown * float(growth[-len(worth) :] @ worth / worth.sum())

    def growth(self, factors: np.ndarray, shares: np.ndarray | None = None) -> np.ndarray:
        now, then = factors[self.links], self.factors
        if shares is not None:
            now, then = now * shares[self.links], then * self.shares
        return np.divide(now, then, out=np.ones(len(now)), where=then > 0)


@dataclass(frozen=True, eq=False)
class Conditions:
    """The cluster as one demand of one job sees it now. It is as large as that, so none is kept."""

    file: str
    topology: Topology
    reach: Reach
    factors: np.ndarray
    shares: np.ndarray
    has_siblings: bool = False
    rooms: Offer | None = None  # if its job is planned jointly, and it may hold sums

    def basis(self) -> Basis:
        packed = pack_by_link(self.factors), pack_by_link(self.shares)
        return Basis(self.file, *packed, self.reach.spared)

    @cached_property
    def problem(self) -> int:
        """Differs whenever the demand's own links do. No rate can join hosts that are parted."""
        claim = self.reach.claim
        rates = self.factors[claim].tobytes() if self.reach.connected else b""
        return hash((self.file, claim.tobytes(), rates, self.reach.spared))

    def breaks(self, plan: Plan) -> bool:
        facts = plan.facts
        if facts.wiring != self.topology.wiring:
            return True
        return not self.factors[facts.used].all() or bool(self._drained_relay(plan))

    def still_runs(self, plan: Plan) -> bool:
        """Whether it was verified on this topology, and uses nothing that is closed."""
        return plan.topology == self.file and not self.breaks(plan)

    def broken_link(self, plan: Plan) -> str:
        """Why a plan for this wiring is broken."""
        if host := self._drained_relay(plan):
            return f"it relays through {host}, which is drained"
        link = int(plan.facts.used[self.factors[plan.facts.used].argmin()])
        return f"it uses {self.topology.link_name(link)}, which is dead, drained or a silent host's"

    def same_rates(self, then: Yardstick) -> bool:
        """Whether the links are as they were, or so nearly that a replan would gain nothing."""
        claim = self.reach.claim
        return (
            then.basis.topology == self.file
            and bool(np.unpackbits(then.working)[claim].all())
            and then.gain(then.growth(self.factors), peaks=True) <= RATE_GAIN
        )

    def slower_than(self, then: Yardstick) -> bool:
        """Whether links have slowed, to below the file's rates, by enough to be worth a replan."""
        growth = then.growth(self.factors)
        growth = np.maximum(growth, self.factors[then.links]).clip(max=1)
        return then.gain(growth, peaks=True) > RATE_GAIN

    def as_measured_for(self, then: Yardstick) -> bool:
        return bool((abs(then.growth(self.factors) - 1) <= RATE_GAIN - 1).all())

    def standing(self, plan: Plan, then: Yardstick | None) -> Standing:
        if self.breaks(plan):
            return Standing.BROKEN
        if then is None or not self.same_rates(then):
            return Standing.OTHER_RATES
        opened = np.packbits(self.factors * self.shares > 0) & ~then.open
        if self.has_siblings:  # or the end of each would replan all the rest
            opened &= ~then.working
        if (len(then.links) and opened.any()) or not self.has_buffers_for(plan.facts):
            return Standing.OTHER_SHARE
        if not set(then.basis.no_relay).issubset(self.reach.spared):
            return Standing.OTHER_SHARE
        hosts, planned = then.facts.buffers
        if then.facts.ratio > ROUGH_RATIO and len(hosts) and (self._buffers[hosts] > planned).any():
            return Standing.OTHER_SHARE
        suits = then.gain(then.growth(self.factors, self.shares), peaks=False) <= SHARE_GAIN
        return Standing.CURRENT if suits else Standing.OTHER_SHARE

    def has_buffers_for(self, facts: Facts) -> bool:
        if self.rooms and not self.rooms.suits(facts):
            return False
        hosts, planned = facts.buffers
        return not len(hosts) or bool((planned <= self._buffers[hosts]).all())

    def _drained_relay(self, plan: Plan) -> str:
        """Earlier releases noted no relays. In an all-to-all, they are among those with buffers."""
        facts, index = plan.facts, self.topology.index
        if not facts.packed_relays and plan.demand.collective != "all-to-all":
            return "".join(self.reach.spared[:1])
        relays = facts.relays if facts.packed_relays else facts.buffers.at
        return next((host for host in self.reach.spared if index[host] in relays), "")

    @property
    def _buffers(self) -> np.ndarray:
        return buffer_shares(self.topology, self.shares)
