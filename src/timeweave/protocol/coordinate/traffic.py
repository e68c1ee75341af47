"""One flow as the coordinator sees it: where its step stands, and what it puts on each link."""

from __future__ import annotations

from collections.abc import Iterable
from math import inf

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.advice import Deal, Doing, Pace, unpack
from timeweave.protocol.coordinate.links import Links


class Traffic:
    def __init__(self, leader: np.ndarray, planned_rate: np.ndarray) -> None:
        """`leader` names each link's bundle. The rates are those that its plan was made for."""
        self._leader, self._planned_rate = leader, planned_rate
        self.heard_s, self.step, self.speed, self.position = -inf, -1, 0.0, 0.0
        self._latest: dict[int, tuple[Doing, float]] = {}  # by host, with when it held
        self._in_step = 0  # hosts that have told of this step
        self._told = 0  # of those, the ones that still report, or have sent all
        self._waited = 0  # rounds since the first of them did
        self._planned: np.ndarray | None = None  # its bytes on each link, before any deal
        self.links = np.zeros(0, np.int64)
        self.load = np.zeros(0)  # on each of those
        self.expected = self.load  # the same, once hosts have dealt again
        self._allowances: list[np.ndarray] = []  # in the last rounds, the latest first
        self.drain, self.closing = 0.0, False  # the share of its speed that it holds back
        self.counted_step = -1  # the last whose load is in the metrics
        self._dealt = 0  # the last round in which hosts were asked to deal

    @property
    def complete(self) -> bool:
        return self._in_step >= self.doing.hosts

    @property
    def is_split(self) -> bool:
        """Many of its hosts tell nothing, so they may be following another coordinator."""
        return self._told < tuning.SPLIT * self.doing.hosts

    @property
    def _reports(self) -> list[Doing]:
        return [doing for doing, _ in self._latest.values()]

    def near_links(self) -> np.ndarray:
        """Those on which its hosts have said that they have a load."""
        return self._leader[unpack(b"".join(doing.load for doing in self._reports))[0]]

    def note(self, host: int, doing: Doing, at_s: float) -> None:
        before = self._latest.get(host)
        if not before or before[0].load != doing.load:
            self._planned = None
        if doing.step > self.step:
            self.step, self._in_step, self._waited = doing.step, 0, 0
        self._in_step += doing.step == self.step and not (before and before[0].step == self.step)
        self._latest[host] = doing, at_s
        self.doing, self.heard_s = doing, max(at_s, self.heard_s)

    def locate(self, now: float, round_s: float, since_s: float) -> bool:
        """Work out its position. False if it will not send in the coming round."""
        positions = sorted(
            doing.position + (now - at_s) * doing.speed
            for doing, at_s in self._latest.values()
            if doing.step == self.step and at_s > since_s
        )
        self._waited += 1
        self._told = sum(
            doing.step == self.step and (at_s > since_s or doing.position == inf)
            for doing, at_s in self._latest.values()
        )
        # A speed for part of the load would be too high.
        known = self._in_step >= tuning.QUORUM * self.doing.hosts
        if not positions or not (known or self._waited >= tuning.QUIET_ROUNDS):
            return False
        self.position = min(positions[int(tuning.LAGGARDS * len(positions))], 2)
        # Its last advice may have been for a far shorter step.
        told = max(doing.speed for doing in self._reports if doing.step == self.step)
        stride = min(self.speed, told or inf) * round_s
        self.closing = self.position > max(tuning.CLOSING, 1 - tuning.CLOSING_ROUNDS * stride)
        # Hosts that are left with frames to send still need advice, however few they are.
        return self.position + stride / 2 < 1 or 1 + stride / 2 < positions[0] < inf

    def weigh(self, state: Links, allowance: np.ndarray) -> bool:
        """Work out its load. False if it has none."""
        reports, same = self._reports, self._planned is not None
        if self._planned is None:
            self._planned = self._add(doing.load for doing in reports)
        load = np.maximum(self._planned + self._add(doing.moved for doing in reports), 0)
        links = np.flatnonzero(self._planned + load)
        # Hosts take all frames off dead links.
        load, allowance = load[links] * ~state.dead[links], allowance[links]
        self.expected = load
        if same and np.array_equal(links, self.links):
            # Dealing gets time to relieve a link that has slowed, and more while it succeeds.
            falling = np.minimum(load / self.load.clip(1), 1)
            self.expected = (
                load * falling * np.minimum(allowance / np.max(self._allowances, axis=0), 1)
            )
        else:
            self._allowances = []
        self._allowances = [allowance, *self._allowances][: tuning.DEAL_ROUNDS]
        self.links, self.load = links, load
        # A queue at one link is for dealing to drain. The pace drains what the full links share.
        needs_s = self.expected / allowance
        full = allowance * (needs_s >= tuning.TIGHT * needs_s.max(initial=0))
        self.drain = float(full @ state.pace_drain[links] / max(full.sum(), 1))
        return bool(self.expected.any())

    def pace(self, flow: int, state: Links, number: int) -> Pace:
        """Its speed must have been set."""
        reports, deal = self._reports, Deal.AS_IT_IS
        # A deal must show in the loads before the next is asked for.
        dealt = sum(doing.dealt in (0, self._dealt) for doing in reports) / len(reports)
        if self._plan_fits(state):
            deal = Deal.AS_PLANNED if any(doing.moved for doing in reports) else deal
        elif dealt > 3 / 4 or number > self._dealt + tuning.QUIET_ROUNDS:
            deal, self._dealt = Deal.BY_USE, number
        alone = self.complete / float((self.expected / state.rate[self.links]).max())
        return Pace(flow, self.step, self.speed, alone, self.position, deal)

    def _plan_fits(self, state: Links) -> bool:
        """A plan is more even than any deal, so it holds while the links bear it out."""
        assert self._planned is not None
        links, span_s = self.links, self.doing.span_s
        if state.dead[links].any() or not np.array_equal(state.dead, self._planned_rate == 0):
            return False
        needs_s = self._planned[links] / state.rate[links]
        change = self._allowances[0] / self._planned_rate[links].clip(1e-9)
        change = change[needs_s * np.maximum(change, 1) > tuning.ROOMY * needs_s.max()]
        spans_s = np.array([needs_s.max(), (self.load / state.rate[links]).max()])
        return bool(
            np.ptp(change) < tuning.LEAST_CHANGE
            and spans_s[0] < (1 + tuning.LEAST_CHANGE) * span_s
            and spans_s.min() > (1 - tuning.LEAST_CHANGE) * span_s
            and state.pace_drain[links].max() - self.drain < tuning.UNEVEN_DRAIN
        )

    def _add(self, tables: Iterable[bytes]) -> np.ndarray:
        links, values = unpack(b"".join(tables))
        return np.bincount(self._leader[links], values, len(self._leader))
