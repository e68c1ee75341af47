"""Divides the links among a host's steps until advice does, which a short step never gets.

A step's *crowding* is how many times over the fullest of its links would be filled, if all of the
host's steps kept their planned speeds. It goes that much slower, and so speeds up as others end.

Other hosts' groups may fill a trunk too. Plans allow for that only within one kind of call, so
connections, which dare not overfill a queue, also take every further kind to need all of it.
"""

from __future__ import annotations

from collections.abc import Collection, Sequence
from functools import partial
from math import inf

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.send.choices import Choices
from timeweave.protocol.send.dealing import Dealer
from timeweave.protocol.send.flow import Party
from timeweave.protocol.send.sending import Sending
from timeweave.protocol.world import World


def _use(choices: Choices) -> np.ndarray:
    """The part of each of a plan's links that a step fills, at its planned speed."""
    links, summary = choices.part.links, choices.part.summary
    span_s = summary.busiest_s if summary.collective == "all-to-all" else summary.sent_s
    rate = np.maximum(choices.fabric.topology.rate[links["link"]], links["bytes_per_s"])
    return links["bytes"] / rate / (span_s or inf)


def _crowding(steps: Sequence[Dealer]) -> list[float]:
    if len(steps) < 2:
        return [1.0] * len(steps)
    links = [it.choices.part.links["link"] for it in steps]
    _, place = np.unique(np.concatenate(links), return_inverse=True)
    use = np.bincount(place, np.concatenate([_use(it.choices) for it in steps]))[place]
    kinds = 1 if steps[0].choices.paths.sprays else len({it.paced.kind for it in steps})
    ends = np.cumsum(list(map(len, links)))[:-1]
    return [float(own.max(initial=kinds)) for own in np.split(use, ends)]


class Rivals:
    def __init__(self, world: World, steps: Collection[Sending]) -> None:
        """`steps` are the host's open ones, at any time."""
        self._world, self._steps, self._alarm_s = world, steps, inf

    def crowding(self, party: Party, dealer: Dealer) -> float:
        """Of a step that is about to open."""
        return _crowding([dealer, *(it.dealer for it in self._beside(party))])[0]

    def review_soon(self, wait_s: float = 0.0) -> None:
        """Once for all the steps that open or close together."""
        at_s = self._world.now() + wait_s
        if at_s < self._alarm_s and any(it.crowding for it in self._steps):
            self._alarm_s = at_s
            self._world.after(wait_s, partial(self._review, at_s))

    def _beside(self, party: Party) -> list[Sending]:
        """The steps that are sending, and would not give way to this group's."""
        return [it for it in self._steps if it.left_s and not party.outranks(it.flow.party)]

    def _review(self, alarm_s: float) -> None:
        if alarm_s != self._alarm_s:
            return
        self._alarm_s, next_s = inf, inf
        parties = {it.flow.party.standing: it.flow.party for it in self._steps if it.crowding}
        for standing, party in parties.items():
            steps = self._beside(party)
            for step, crowding in zip(steps, _crowding([it.dealer for it in steps]), strict=True):
                if step.flow.party.standing == standing:
                    step.crowd(crowding)
            if len(steps) > 1:
                next_s = min(next_s, *(it.left_s for it in steps))
        if next_s < inf:
            self.review_soon(max(next_s, tuning.RIVALS_S))
