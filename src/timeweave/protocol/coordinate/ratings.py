"""Rates the links that datagrams cross. No lone job's pace depends on this.

Datagrams leave a way that queues, and their windows shrink until the queue is short. So a link
that holds units up carries about all that it can. If that is far below its rate, it is slow.

A sample of units is judged once it is large enough, and several in a row must agree. That tells
ports and whole bundles apart. The links within a bundle are judged by their `Members`.
"""

from __future__ import annotations

from math import inf

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.advice import UNIT, link_type
from timeweave.protocol.coordinate.blame import opposite
from timeweave.protocol.coordinate.bundles import bundle_rates, leaders_of
from timeweave.protocol.coordinate.members import Members
from timeweave.protocol.coordinate.outages import Outages
from timeweave.protocol.coordinate.parallels import Parallels
from timeweave.protocol.coordinate.units import Reading, Units
from timeweave.protocol.fabric import Fabric


class Ratings:
    """Its arrays go by the fabric's links. What is said of a whole bundle stands at its first."""

    def __init__(self, fabric: Fabric) -> None:
        topology, count = fabric.topology, len(fabric.rate)
        self._tail, self._leader = topology.tail, leaders_of(fabric)
        self._fabric, self._spared = fabric, frozenset[int]()
        self._rate = bundle_rates(fabric) * fabric.efficiency
        self._members = Members(self._leader, topology.rate)
        self.outages = Outages(topology)
        self._is_port = np.minimum(topology.tail, topology.head) < len(topology.hosts)
        self._others = Parallels(topology, np.arange(count), ~self._is_port).others
        self._rows: list[bytes] = []  # of the sample that is being gathered
        self._links: list[bytes] = []
        self._reports, self._began_s, self._hosts = np.zeros(len(topology.hosts)), inf, 0
        self._factor, self._use = np.ones((2, count))  # the second is a mean, while it is slow
        self._against = np.zeros(count, np.int64)  # samples in a row that have belied its factor
        self._lost = np.zeros((5, count))  # recent sums, which `_judge_losses` names
        self._loss, self._all_losses = np.zeros(count), 0.0
        self._owed = np.zeros(count)  # units that it has lost since shortly before its last answer
        self._missed = np.zeros(count)  # scouts that each of its parallels has passed since then
        self._answered_s, self._slow_s, self._doubted_s = np.full((3, count), -inf)
        self._is_full = np.zeros(count, bool)
        self._is_measured, self._was_dead = np.zeros((2, count), bool)
        self._factors, self._losses = np.ones(count), np.zeros(count)  # of single links
        self.told, self._told_loss = np.ones(count), np.zeros(count)  # as the controllers have them
        self.speedup = 1.0  # by which the links seem faster than the file says

    @property
    def is_unsure(self) -> bool:
        """Whether a link waits for a further sample."""
        return bool(self._against.any())

    @property
    def kept_off(self) -> np.ndarray:
        """For each link, whether traced units show that its bundle's spared links get none."""
        return self._members.kept_off > tuning.TRACED_EACH

    def spare(self, links: frozenset[int]) -> None:
        """These links of bundles are drained or have ceilings, so they are not missed."""
        if links != self._spared:
            self._spared, rate = links, self._fabric.topology.rate.copy()
            rate[list(links)] = 0
            self._rate = np.bincount(self._leader, rate, len(rate)) * self._fabric.efficiency
            self._members.set_rates(rate)

    def doubted(self, now: float) -> np.ndarray:
        """The links across which hosts should trace their units. Switches answer few probes."""
        lately = (self._doubted_s > now - tuning.DOUBT_S) & self._members.has_others
        wanted = lately if lately.any() else self._is_full & self._members.has_others
        wanted[self._leader[list(self._spared & self._fabric.capped)]] = True
        return np.flatnonzero(wanted[self._leader])

    def adopt(self, told: np.ndarray) -> None:
        """Take the controllers' word for the links that no sample has judged, so as to test it."""
        new, has_others = ~self._is_measured[self._leader], self._members.has_others
        alone = new & ~has_others & ~(self._is_port & (told == 0))
        self._factor[alone] = told[alone].clip(0, 1)
        self._members.factor[new & has_others] = told[new & has_others].clip(0, 1)
        self.told = told.copy()
        self._sum_up()

    def note(
        self, hosts: np.ndarray, rows: bytes, links: bytes, dead: np.ndarray, now: float
    ) -> np.ndarray:
        """Take the UNIT rows of these hosts' reports. Returns the ports that are now found dead.

        Those get no more units, so only echoes can revive them. `dead` has the ones that still are.
        """
        self._rows.append(rows)
        self._links.append(links)
        self._reports += np.bincount(hosts, minlength=len(self._reports))
        self._began_s, self._was_dead = min(self._began_s, now), self._was_dead | dead
        if not self._is_ripe(now):
            return np.zeros(0, np.intp)
        count, self._hosts = len(self._rate), int(np.count_nonzero(self._reports))
        crossed = np.frombuffer(b"".join(self._links), link_type(count)).astype(np.intp)
        units = Units(np.frombuffer(b"".join(self._rows), UNIT), crossed, count)
        plain = units.only(~units.rows["is_traced"])
        reports = self._reports[self._tail[plain.links[plain.starts]]].clip(1)
        plain.links = self._leader[plain.links]
        seen = Reading.of(plain, reports, self._rate)
        self._judge_rates(seen, now)
        self._judge_losses(seen)
        died = self._judge_deaths(seen, now)
        traced = units.only(units.rows["is_traced"])
        healed = self._members.learn(traced, self.doubted(now))
        self._factor[self._leader[np.r_[healed, healed ^ 1]]] = 1  # it may have stood for both ways
        is_alive = (seen.units + seen.scouts) * ~self._members.has_others > 0
        is_alive |= traced.total(~traced.is_lost) > 0
        missed = self._members.missed + self._missed
        self._clear(self.outages.learn(missed, is_alive, self._owed + self._members.missed > 0))
        self._is_full = seen.is_full & (seen.wait > tuning.LONG_WAIT)
        is_losing = seen.losses > np.sqrt(seen.doubts) * (tuning.SURE_DEVIATIONS - 1)
        self._doubted_s[seen.is_held_up | is_losing | (self._factor < 1) | (self._loss > 0)] = now
        self._doubted_s[self._leader[(self._members.factor < 1) | self.outages.links]] = now
        self._rows, self._links, self._reports[:], self._began_s = [], [], 0, now
        self._was_dead = dead.copy()
        self._sum_up()
        return died

    def news(self, dead: np.ndarray) -> tuple[dict[int, float], dict[int, float]]:
        """The factors and the losses to tell the controllers, given the ports that are dead."""
        if self.outages.lost.any():
            back = self.outages.revive(self._is_port & (self.told == 0) & ~dead)
            dead = dead & ~self._clear(back)
        factors = np.where(dead & self._is_port | self.outages.links, 0, self._factors)
        changed = np.flatnonzero(abs(factors - self.told) > tuning.LASTING_CHANGE * self.told)
        moved = np.flatnonzero(abs(self._losses - self._told_loss) > self._told_loss / 2)
        self.told[changed], self._told_loss[moved] = factors[changed], self._losses[moved]
        return (
            dict(zip(changed.tolist(), factors[changed].round(3).tolist(), strict=True)),
            dict(zip(moved.tolist(), self._losses[moved].round(4).tolist(), strict=True)),
        )

    def _clear(self, links: np.ndarray) -> np.ndarray:
        """These are back with their switch."""
        if links.any():
            self._factor[self._leader[links]] = self._members.factor[links] = 1
            self._members.missed[links] = self._missed[links] = self._owed[links] = 0
            self._was_dead |= links
            self._sum_up()
        return links

    def _is_ripe(self, now: float) -> bool:
        """Without most of its senders' reports, a link would seem to carry too little."""
        hosts, age_s = int(np.count_nonzero(self._reports)), now - self._began_s
        each = sum(map(len, self._rows)) / UNIT.itemsize / max(hosts, 1)
        if age_s > tuning.LONGEST_SAMPLE_S:
            return bool(each > tuning.FEWEST_UNITS)
        is_whole = hosts >= tuning.QUORUM * self._hosts
        return bool(is_whole and age_s > tuning.SAMPLE_S and each > tuning.ENOUGH_UNITS)

    def _judge_rates(self, seen: Reading, now: float) -> None:
        wait, kept_up = seen.wait[seen.units >= tuning.SURE_UNITS], seen.surely.max() / self.speedup
        if (wait > 1).any():
            self.speedup = max(self.speedup / tuning.SPEEDUP, 1.0)
        elif kept_up > tuning.USUAL_USE and (wait < 2 * tuning.LONG_WAIT).all():
            self.speedup = min(self.speedup * tuning.SPEEDUP, tuning.MOST_FACTOR)
        self._is_measured |= seen.units >= tuning.SURE_UNITS
        overflows = (seen.lost_share > tuning.HEAVY_LOSS) & (seen.losses > tuning.SURE_UNITS)
        overflows &= ~self._has_slow_answers(seen)
        is_slow = (seen.is_held_up | overflows) & ~seen.is_full & (seen.units > 1)
        is_rated = self._factor < 1
        self._slow_s[is_slow] = now
        # A link that is offered less than its rating shows nothing, but is not doubted for ever.
        is_clear = ~is_slow & (seen.units >= tuning.SURE_UNITS)
        is_clear &= seen.is_full & (seen.use * tuning.USUAL_USE > self._factor) | (
            self._slow_s < now - tuning.FORGET_S
        )
        is_new = is_slow & ~is_rated & (self._against == 0)
        self._use += (seen.use - self._use) * np.where(is_new, 1, is_slow / 2)
        belies, is_silent = np.where(is_rated, is_clear, is_slow), seen.units == 0
        self._against = (self._against + belies) * (belies | is_silent & ~is_rated)
        turns = self._against >= tuning.AGREEING_SAMPLES
        self._against[turns] = 0
        found = self._use.clip(tuning.LEAST_FACTOR)
        is_far = is_slow & (abs(np.log(found / self._factor.clip(1e-9))) > tuning.RERATED)
        self._factor = np.where(np.where(is_rated, is_far, turns), found, self._factor)
        self._factor[is_rated & turns | (self._factor == 0) & (seen.units + seen.scouts > 0)] = 1

    def _judge_losses(self, seen: Reading) -> None:
        """A full queue loses packets too, but its link carries no less than its parallels."""
        crossed = seen.units > 0
        self._lost *= np.where(crossed, tuning.LOSS_MEMORY, 1)
        news = seen.losses, seen.doubts, seen.lost_share, crossed, seen.losses > 0
        self._lost += np.array(news) * crossed
        losses, doubts, shares, samples, losing = self._lost
        share = shares / samples.clip(1e-9)
        is_sure = (losses > tuning.SURE_DEVIATIONS * np.sqrt(doubts)) & (share > tuning.LOSSY)
        is_alone = share > tuning.ODD_LOSSES * self._others(share)
        is_alone &= seen.units < self._others(seen.units) / self._others(1.0 * crossed).clip(1)
        has_queue = (seen.wait > tuning.LONG_WAIT) & ~is_alone | seen.is_held_up
        is_lossy = is_sure & ((self._loss > 0) | ~has_queue & (losing > tuning.AGREEING_SAMPLES))
        is_lossy |= (self._members.summed(self._members.is_losing) > 0) & (losing > 1)
        # Steps that open too fast overfill many queues, too briefly to show in their waits.
        self._all_losses = tuning.LOSS_MEMORY * self._all_losses + seen.all_losses
        least = tuning.OWN_LOSSES * self._all_losses / np.where(self._loss > 0, 2, 1)
        is_lossy &= losses + opposite(losses) > least
        self._loss = share * is_lossy * (share < tuning.HEAVY_LOSS) * ~self._has_slow_answers(seen)

    def _judge_deaths(self, seen: Reading, now: float) -> np.ndarray:
        """Ways soon leave a dead link, so its losses may all be in the sample before."""
        answers = seen.units + seen.scouts
        self._owed = (np.where(answers > 0, 0, self._owed) + seen.losses) * ~self._was_dead
        self._answered_s[(answers > 0) | (self._answered_s == -inf) | self._was_dead] = now
        theirs = self._others(seen.scouts) / self._others(1.0 * (answers > 0)).clip(1)
        self._missed = (self._missed + theirs) * (answers == 0) * ~self._was_dead
        is_dead = (self._answered_s < now - tuning.SILENT_S) & (self._owed > tuning.SURE_UNITS)
        is_dead |= (self._missed > tuning.SURE_UNITS) & (self._owed > 1)
        is_dead &= ~self._has_slow_answers(seen) & (self._is_port | (opposite(answers) == 0))
        self._factor[is_dead] = self._is_port[is_dead]
        self._lost[:, is_dead] = self._loss[is_dead] = self._against[is_dead] = 0
        return np.flatnonzero(is_dead & self._is_port)

    def _has_slow_answers(self, seen: Reading) -> np.ndarray:
        """Units seem lost at a link whose other direction holds up their answers."""
        return opposite(seen.is_held_up | (self._factor < 1) & (self._factor > 0))

    def _sum_up(self) -> None:
        """Until one of a bundle's links is named, each is taken to be as bad as the whole."""
        members, whole = self._members, self._factor[self._leader]
        # A cable is mostly slow both ways, so one direction may name it for the other.
        own = np.where(
            (whole < 1) & (members.factor == 1), opposite(members.factor), members.factor
        )
        is_named = members.summed((own < 1) | self.outages.links) > 0
        self._factors = np.where(is_named & (whole > 0), own, whole)
        loss, is_traced = self._loss[self._leader], members.summed(members.is_losing) > 0
        own = (members.is_losing * loss / members.part.clip(1e-9)).clip(0, 1)
        self._losses = np.where(is_traced, own, loss)
        self._losses *= (whole == 1) & ~is_named
