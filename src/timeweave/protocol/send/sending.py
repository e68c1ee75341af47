"""One open step's frames, as the loop steers them."""

from __future__ import annotations

from collections.abc import Mapping
from math import inf

import numpy as np

from timeweave.protocol.advice import Doing, Pace
from timeweave.protocol.send import packing
from timeweave.protocol.send.dealing import Dealer
from timeweave.protocol.send.flow import Flow
from timeweave.pump.library import Progress
from timeweave.pump.pump import Run


class Sending:
    def __init__(
        self,
        run: Run,
        flow: Flow,
        dealer: Dealer,
        step: int,
        pace: tuple[float, float, float],
        least_speed: float,
        brief: bool,
        scarce: packing.Scarce | None,
    ) -> None:
        """`scarce` is None unless its frames are packed."""
        self.run, self.flow, self.dealer, self.step, self.brief = run, flow, dealer, step, brief
        _, self._speed, self._limit = pace
        self._least_speed, self.is_background = least_speed, flow.party.is_background
        self._own_speed: float | None = None  # to go back to, while it gives way
        self._held = 0.0  # how far advice has put the timetable back, in all
        self.whole, self._reports, self._advised = False, True, False
        self.confirmed = brief
        self._scarce, self._sampled, self._expected = scarce, packing.NOTHING, flow.packing.ratios
        self.refused_s: dict[int, float] = {}  # when each peer last had no room for a frame

    def confirm(self) -> None:
        self.confirmed = True
        if self._limit < inf:
            self._limit = inf
            self.run.pace(self._speed)

    def give_way(self, must: bool) -> None:
        """Go at the slowest pace, unseen by the coordinator, whose advice would come too late."""
        if must and self._own_speed is None:
            self._own_speed, self._speed = self._speed, self._least_speed
        elif not must and self._own_speed is not None:
            self._speed = self._own_speed
            self._own_speed = None
        else:
            return
        self.run.pace(self._speed, self._limit)

    def take_over(self, earlier: Sending) -> None:
        """It is the next instalment of that step, so it keeps that time, and reports for both."""
        earlier._reports, self._speed, self._advised = False, earlier._speed, earlier._advised
        self._own_speed = earlier._own_speed
        self._limit = min(self._limit, earlier._limit)
        shift = earlier.run.progress().position_s - self.run.progress().position_s
        self.run.pace(self._speed, self._limit, shift)

    @property
    def advised_left_s(self) -> float:
        """Until its timetable ends, if advice has set that. The last frames leave before."""
        return max(1 - self.run.progress().position_s, 0) / self._speed if self._advised else inf

    def reroute(self, slow: Mapping[int, float]) -> None:
        if (route := self.dealer.route(slow, self.flow.haste)) is not self.run.route:
            self.run.reroute(route)

    def follow(self, pace: Pace, age_s: float) -> None:
        """Keep the group's time, so that the hosts' frames reach each link in turn, as planned."""
        if self.brief or self._own_speed or pace.step != self.step or not pace.speed > 0:
            return
        self._speed, self._advised = max(pace.speed, self._least_speed), True
        shift = pace.position + pace.speed * age_s - self.run.progress().position_s
        # No advice may hold a step for longer than its slowest pace would take.
        self._held += max(-shift, 0)
        self.run.pace(self._speed, self._limit, shift if shift > 0 or self._held < 1 else 0)
        if self._scarce:  # a round late, since this advice may rest on other hosts' old loads
            self.run.expect(self._expected.sent)
            self._expected = self.flow.packing.ratios

    def doing(self) -> Doing | None:
        """None while it only waits for other hosts."""
        if not self._reports or self._own_speed:
            return None
        progress, flow, party = self.run.progress(), self.flow, self.flow.party
        in_flight = progress.unacknowledged > progress.unsent
        held = progress.position_s >= self._limit or not progress.unsent
        if not in_flight and held and (self.whole or not self.confirmed or self.brief):
            return None
        position = progress.position_s if progress.unsent and not self.brief else inf
        what = flow.id, len(party.roster.hosts), party.job, party.steering.weight, self.step
        dealer, speed = self.dealer, self._speed * (progress.position_s < self._limit)
        span_s = dealer.paced.span_s * dealer.paced.as_planned
        load, moved = dealer.load, dealer.moved
        if self._scarce:
            ratios = self._sample(progress)
            load, moved = (ratios.on_wire(each, self._scarce) for each in (load, moved))
            span_s *= ratios.sent
        return Doing(*what, position, speed, load, moved, dealer.dealt, span_s)

    def _sample(self, progress: Progress) -> packing.Ratios:
        """Its data may have changed since the step began."""
        known, before, program = self.flow.packing, self._sampled, self.run.program
        new_bytes = max(
            progress.scarce_sent_bytes - before.scarce_sent_bytes,
            progress.scarce_received_bytes - before.scarce_received_bytes,
        )
        if new_bytes >= min(packing.SAMPLE_BYTES, packing.SAMPLE_SHARE * program.sent_bytes):
            known.ratios = known.ratios.after(progress, before, packing.WITHIN_A_STEP)
            self._sampled = progress
        return known.ratios

    def deaf_peers(self, for_s: float, now: float) -> dict[int, float]:
        frames = self.run.unanswered(0.0 if self.run.progress().resends else for_s)
        frames = np.sort(frames[frames["unheard_s"] > for_s], order="unheard_s")
        peers = self.dealer.peers[frames["row"]].tolist()
        unheard_s = {
            peer: min(silent_s, now - self.refused_s.get(peer, -inf))
            for peer, silent_s in zip(peers, frames["unheard_s"].tolist(), strict=True)
        }
        return {peer: silent_s for peer, silent_s in unheard_s.items() if silent_s > for_s}
