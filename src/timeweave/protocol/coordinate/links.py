"""One estimate of each link: its rate, and whether it lives.

What has come out of a link in some window is a lower bound on its rate. If frames waited at it all
that while, it is the rate. So an estimate falls only where a link was busy and yet delivered less
than it was offered, and rises only to what has crossed. A busy link that delivers nothing is dead.
"""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.coordinate.blame import Blame, Samples, opposite
from timeweave.protocol.coordinate.crossings import Late, Quick, Sparse
from timeweave.protocol.coordinate.evidence import Evidence
from timeweave.protocol.coordinate.floors import Floors
from timeweave.protocol.coordinate.parallels import Parallels
from timeweave.protocol.coordinate.probes import Outlook, Probes
from timeweave.protocol.coordinate.relapses import Relapses
from timeweave.protocol.coordinate.slump import Slump
from timeweave.protocol.coordinate.switches import Switches
from timeweave.protocol.coordinate.throughput import Throughput


class Links:
    """Rates count frames and their headers, and leave room for acknowledgements."""

    def __init__(
        self,
        nominal: np.ndarray,
        ceiling: np.ndarray,
        slack: np.ndarray,
        switches: Switches,
        parallels: Parallels,
    ) -> None:
        """`slack` is how many times the usual queue keeps each one busy."""
        count, self._slack, self.switches = len(nominal), slack, switches
        self.nominal, self.ceiling = nominal, np.minimum(ceiling, nominal * tuning.MOST_FACTOR)
        self.rate = nominal.copy()  # of a dead link, what it will have if it comes back
        self._floors, self.slump = Floors(count), Slump(nominal)
        self.dead = np.zeros(count, bool)
        self.aside = np.zeros(count, bool)  # it flaps, so only steady echoes bring it back
        self.unproven = np.zeros(count, bool)  # no echo has crossed it in time since it was dead
        self._late_rounds = np.zeros(count, np.int64)  # in a row, of those in which it delivered
        self._crawled_s = np.full(count, np.inf)  # of its life, since it last showed itself slow
        self.measured = np.zeros(count, bool)  # frames have changed its estimate
        self.usual = 1.0  # the factor of most links that have been full, or 1 if that is less
        self._parallels = parallels
        self._is_only_port = ~switches.is_trunk & (parallels.others(np.ones(count)) == 0)
        self.minor = np.zeros(count, bool)  # deep, and far slower than its parallels together
        self._dispensable = np.zeros(count, bool)  # some of its parallels deliver
        self._held_out = np.zeros(count)  # the share of its allowance that deals leave unused
        self._peak_s = np.zeros(count)  # of its frames' usual wait, since it has been busy
        self._jammed = np.zeros(count, bool)  # it is surely slow, but has yet to be measured
        self._filled = np.zeros(count, bool)  # a pace has asked for all of it
        self._strained_s = np.full(count, np.inf)  # since it was last offered more than it took
        self.frame_bytes = np.full(count, float(tuning.MIN_FRAME_BYTES))
        self._sent_bytes = self.frame_bytes.copy()  # the same, however short
        self._surge_bytes = np.zeros(count)  # that hosts have sent into it beyond its whole rate
        self.drain = np.zeros(count)  # the share of its allowance that is held back for its queue
        self.blame = Blame(count, has_bonds=bool(slack.max() > 1))
        self.probes, self._throughput = Probes(count), Throughput(count)
        self._busy_rounds = np.zeros(count, np.int64)  # in a row, in which frames waited at it
        self._silent_s = np.zeros(count)  # for how long it has had blame, and no frame has crossed
        self._mending_s = np.zeros(count)  # in which connections across it may still be backed off
        self._low_s = np.zeros(count)  # the least that its frames have lately waited
        self._is_back = np.zeros(count, bool)  # it was dead in the last round
        self._slow_both_ways = np.zeros(count, bool)  # and neither has been whole since
        self._quick, self._late = Quick(count), Late(count)
        self._sparse, self._relapses = Sparse(count), Relapses(nominal)
        self._may_fall = np.zeros(count, bool)  # if its next sparse frames are as late as the last

    @property
    def factors(self) -> np.ndarray:
        return np.where(self.dead, 0, self.rate / self.nominal)

    @property
    def frame_s(self) -> np.ndarray:
        """The unit of each link's queue, if it is no slower than is usual."""
        return self._slack * self.frame_bytes / np.maximum(self.usual * self.nominal, self.rate)

    @property
    def own_frame_s(self) -> np.ndarray:
        """The same, at its own rate."""
        return self._slack * self.frame_bytes / self.rate

    @property
    def _target(self) -> np.ndarray:
        """The bytes a second that steps may send into each link."""
        most = np.where(self.rate < self.nominal, self.nominal, self.ceiling)
        rate = self.rate * (1 + tuning.DEEP_EXCESS * self._deep)
        return np.maximum(np.minimum(self.probes.offers, most), np.minimum(rate, self.ceiling))

    @property
    def allowance(self) -> np.ndarray:
        """The same for paces. A minor link sets none while deals may yet relieve it."""
        return np.minimum(self._target * np.where(self.minor, tuning.MINOR_EXCESS, 1), self.ceiling)

    def use(self, offered: np.ndarray) -> np.ndarray:
        """How full deals should take each link to be."""
        held = np.maximum(self.drain, self._held_out)
        return np.maximum(offered / self._target, self.overrated | self._mute) / (1 - held)

    @property
    def longest_queue_s(self) -> float:
        """For so long, any link's silence may be a wait elsewhere."""
        return float(self.blame.mean_s[self.blame.busy & ~self.dead].max(initial=0))

    @property
    def crawled(self) -> np.ndarray:
        """Whether a link's silence may be a long queue."""
        return self._crawled_s < tuning.RELAPSE_S

    @property
    def unsettled(self) -> np.ndarray:
        """Whether a deep link's queue or probe suggests that its estimate has further to go."""
        rising = self.probes.on & self.probes.taken & (self.factors > tuning.SLOW)
        return self._deep & ((self.drain > 0) | rising & (self.factors < 1)) & ~self.dead

    @property
    def pace_drain(self) -> np.ndarray:
        """The part of the drain that paces take up. Dealing takes all of it, if it can."""
        return self.drain / (1 + self.drain * (self._deep & self._slow)) * ~self.minor

    @property
    def advised(self) -> np.ndarray:
        """The factors that hosts are to go by. Their reports must leave a jam to measure it."""
        return np.minimum(self.factors, np.where(self._jammed, tuning.JAMMED, np.inf))

    @property
    def overrated(self) -> np.ndarray:
        """It has a long queue, and so is full whatever it is offered, but is not yet rated slow."""
        return (self.drain > tuning.LONG_DRAIN) & ~self._slow

    @property
    def _deep(self) -> np.ndarray:
        return self.frame_s * tuning.POLICY.full_queue_bytes > tuning.SHALLOW_S * self.frame_bytes

    @property
    def _slow(self) -> np.ndarray:
        return self.rate < tuning.SLOW * self.nominal

    @property
    def _mute(self) -> np.ndarray:
        """It may be dead. Frames that have yet to leave need not wait for proof."""
        is_silent = self._silent_s > tuning.KEPT_QUEUES * tuning.BUSY_FRAMES * self.frame_s
        return is_silent & self._dispensable & self.blame.busy & ~self._slow & self._deep

    def wanted(self, use: np.ndarray) -> np.ndarray:
        """The links whose counts would tell most, if hosts cannot send all."""
        need = self.blame.level + 2 * self.dead + self.probes.on + (use > tuning.TIGHT) * use
        links = np.flatnonzero(need > 0)
        return links[np.argsort(-need[links], kind="stable")[: tuning.MOST_COUNTS]]

    def rest(self) -> None:
        """No step is sending, so the queues will be empty when the next begins."""
        self.blame.clear(slice(None))
        self._throughput.clear()
        self._busy_rounds[:] = self._silent_s[:] = self._held_out[:] = 0
        self.drain[:] = self._jammed[:] = 0

    @property
    def has_stand_in(self) -> np.ndarray:
        return self._parallels.others(1.0 * ~self.dead) > 0

    def set_aside(self, links: np.ndarray) -> None:
        self.aside = links
        self.dead |= links

    def revive(self, link: int) -> None:
        if self.dead[link]:
            self._revive(np.array([link]))
            self._revive_switches(np.array([link]))

    def _revive_switches(self, working: np.ndarray) -> None:
        """Their other links need no echoes of their own, since no crawling had silenced them."""
        links = np.setdiff1d(self.switches.revive(working), working)
        self._revive(links)
        self.unproven[links] = False

    def _revive(self, links: np.ndarray) -> None:
        self.blame.clear(links)
        self._throughput.rounds[links] = 0
        self.dead[links], self._is_back[links] = False, True
        # A deep link's silence is as likely to have been its queue, which must not be excused.
        self._mending_s[links] = tuning.POLICY.prod_until_s * ~self._deep[links]

    def learn(self, seen: Evidence, round_s: float) -> Iterator[None]:
        """It pauses wherever a large round may give way to other callbacks."""
        self._mending_s -= seen.took_s
        excused = seen.excused | (self._mending_s > 0)
        # A jam holds up the frames of the links before and after it, which would then seem slow.
        excused |= self._jammed.any() & ~(self._jammed | self._slow | opposite(self._jammed))
        seen = replace(seen, excused=excused, samples=self._unexplained(seen.samples))
        blame, samples, deep = self.blame, seen.samples, self._deep
        use = seen.offered / self.rate / (1 - self.drain)
        # A link that is being drained has more to carry than it is offered.
        offered = seen.offered / (1 - self.drain * np.where(deep, 1, tuning.SHALLOW_DRAIN))
        frames, size = self._throughput.add(seen.counts, offered, seen.took_s)
        if self._slack.max() > 1 and (seen.offered.any() or seen.waiting_bytes):
            self._floors.add(size, seen.counts.whole, seen.took_s, self.longest_queue_s)
        self.frame_bytes += (frames > 0) * (size / frames.clip(1) - self.frame_bytes) / 4
        self.frame_bytes = self.frame_bytes.clip(tuning.MIN_FRAME_BYTES)
        self._sent_bytes += (frames > 0) * (size / frames.clip(1) - self._sent_bytes) / 4
        self._sent_bytes = np.where(self._dispensable & deep, self._sent_bytes, self.frame_bytes)
        self._learn_scale(use)
        self._learn_surges(seen)
        yield

        frame_s = self.own_frame_s
        least_s = max(seen.noise_s, tuning.JITTER_S * (not seen.lossy))
        patience_s = np.maximum(tuning.BUSY_FRAMES * frame_s, least_s)
        # A slow link's own time for a frame is no queue.
        own_s = self._sent_bytes * np.maximum(1 / self.rate - 1 / (self.usual * self.nominal), 0)
        waited_s = samples.delay_s - samples.along(np.add, own_s) - seen.noise_s
        waits = replace(samples, delay_s=waited_s)
        known = self._slow & (own_s > 0)
        waiting = blame.learn(waits, patience_s, use, known, seen.took_s)
        # Some of a bond's frames pass its queue.
        standing_s = np.where(self._slack > 1, blame.usual_s, blame.least_s)
        standing = (blame.level > 0) & (standing_s > tuning.STANDING * patience_s)
        waiting = np.where(deep, standing, waiting)
        # With no pace, a trunk that has only frames from a slow link merely passes on their delay.
        crossings = np.bincount(samples.links, None, len(use))
        own = np.bincount(samples.links, samples.counting(self._slow), len(use))
        waiting &= ~((crossings > 0) & (own == 0) & (seen.offered == 0) & self.switches.is_trunk)
        # Frames are overdue at a link whose way back is slow, but only their answers wait.
        waiting &= ~(opposite(blame.least_s > patience_s) & (blame.least_s < patience_s))
        self._busy_rounds = (self._busy_rounds + 1) * (waiting & ~seen.excused)

        # A deep link that is kept full has a queue whatever its rate, unless that needs draining.
        strained = blame.busy & (~deep | (self.drain > 0) | (self.rate >= self.nominal))
        in_doubt = (blame.level > 0) | self.probes.on | (self.rate < self.nominal) | self.dead
        counted = np.flatnonzero((frames > 0) & seen.counts.whole & in_doubt)
        was_dead, was_below = self.dead.copy(), self.rate < self.nominal
        strained[counted] |= self._learn_rates(counted, seen)
        if len(back := np.flatnonzero(was_dead & ~self.dead)):
            self._revive_switches(back)
        self._readmit((self._is_back | was_dead) & ~self.dead)
        self._learn_deaths(frames, patience_s, seen)
        yield
        visible = self._learn_healing(own_s, use, seen)
        self._learn_slowness(waits, patience_s, size, seen)
        self._refine_minor(waits, use)
        self._press_bonds(use * (frames > 0), patience_s)
        if len(undone := self.slump.undo(self.rate)):
            self._crawled_s[undone] = np.inf
        self._probe(use, frame_s, strained, visible, seen)
        self._heal_cables(was_below & (self.rate >= self.nominal))
        self._relapses.limit(self.rate, self._is_only_port, seen.took_s)
        self._learn_drain(frame_s, deep, seen.waiting_bytes, round_s)
        self._hold_out(seen.left_s - round_s)

    def _hold_out(self, left_s: np.ndarray) -> None:
        """No step should wait for a minor link, so it gets only what it can deliver in time."""
        blame, doubted = self.blame, self.blame.busy & self._dispensable & self._deep
        if not (self.minor | doubted).any():
            self._held_out[:] = self._jammed[:] = self._peak_s[:] = 0
            return
        theirs_s = self._of_parallels(blame.usual_s)
        usual_s = np.maximum(theirs_s, tuning.BUSY_FRAMES * self.frame_s)
        is_behind = doubted & (blame.mean_s > tuning.LATEST * usual_s)
        has_queue = blame.least_s > usual_s + tuning.BUSY_FRAMES * self.frame_s
        # Or else only the answers are held up, by the other direction.
        is_behind &= has_queue | opposite(is_behind & ~has_queue)
        self._peak_s = np.maximum(self._peak_s, blame.usual_s) * doubted
        is_behind &= blame.usual_s >= self._peak_s  # or it is only the last of them to drain
        self._jammed = doubted & ~self._slow & (self._jammed | is_behind)
        self._mending_s[self._jammed] = 0  # a surge would have filled its parallels too
        queue_s = (blame.usual_s - theirs_s - blame.unused_s).clip(0)
        share = (queue_s + tuning.ENDING_FRAMES * self.own_frame_s) / left_s.clip(1e-9)
        share = share.clip(tuning.SLOW_SPARE, tuning.MOST_DRAIN)
        self._held_out = np.where(self._mute | self._jammed, 1 - tuning.JAMMED, self.minor * share)

    def _of_parallels(self, wait_s: np.ndarray) -> np.ndarray:
        """What frames wait across each link's sound parallels, and so elsewhere on their way."""
        sound, others = 1.0 * ~(self._slow | self.dead), self._parallels.others
        return others(wait_s * sound) / others(sound).clip(1)

    def _refine_minor(self, waits: Samples, use: np.ndarray) -> None:
        """One that deals spare is never busy again, and its first estimate may be far out."""
        if self.minor.any():
            queueing = ((self.blame.level > 0) | (use > tuning.TIGHT)) & ~self.minor
            waits = waits.only(~waits.along(np.logical_or, queueing))
        links, least_s = self._sparse.learn(
            waits, self.minor & (use < tuning.SLOW) & ~self.blame.busy
        )
        if not len(links):
            return
        rate, frame = self.rate[links], self._sent_bytes[links]
        extra = (least_s - self._of_parallels(self._low_s)[links]) * rate / frame
        found = rate / (1 + extra.clip(-0.5, 1) * (abs(extra) > tuning.EXACT))
        # One burst may have met a queue elsewhere, so a fall below the other direction needs two.
        is_odd = found < np.minimum(rate, (1 - tuning.LASTING_CHANGE) * self._opposite_rate(links))
        found = np.where(is_odd & ~self._may_fall[links], rate, found)
        self._may_fall[links] = is_odd
        # A token bucket passes single frames too soon, so the other direction limits a rise.
        most = np.maximum(rate, self._opposite_rate(links))
        self._set_rates(links, np.minimum(found, most))

    def _lower_opposites(self, fallen: np.ndarray) -> None:
        """Their other directions fall with them, if those have queues and were nearly as slow."""
        links = (fallen ^ 1)[(self.minor & (self.blame.level > 0))[fallen ^ 1]]
        share = self._opposite_rate(links) / self.rate[links]
        self._set_rates(links, self.rate[links] * np.where((share > 0.5) & (share < 1), share, 1))

    def _raise_opposites(self, links: np.ndarray, before: np.ndarray) -> None:
        """And they rise with them if they were as slow, since no queue mends too low a rate."""
        was_alike = abs(self._opposite_rate(links) / before - 1) < tuning.LASTING_CHANGE
        has_risen = self.rate[links] * (1 - tuning.EXACT) > before
        others = (links ^ 1)[was_alike & has_risen & self.minor[links ^ 1]]
        self._set_rates(others, self._opposite_rate(others))

    def _opposite_rate(self, links: np.ndarray) -> np.ndarray:
        """What each would have if it were as slow as its cable's other direction; else 0."""
        return (self.factors * self._slow)[links ^ 1] * self.nominal[links]

    def _unexplained(self, samples: Samples) -> Samples:
        """A frame that seems overdue may only have its answer held up on the way back."""
        bad = self.dead | self._slow & self.blame.busy
        behind = opposite(bad) & ~bad & self._dispensable
        # And TCP still holds frames back on a trunk that has just returned.
        mending = (self._mending_s > 0) & self.switches.is_trunk & ~self._deep
        if not (behind | mending).any():
            return samples
        # Such a frame accuses that cable alone.
        kept = samples.arrived[samples.owners] | samples.counting(behind)
        kept &= samples.counting(mending) | behind[samples.links]
        hops = np.bincount(samples.owners[kept], minlength=len(samples.hops))
        return Samples(samples.delay_s, samples.arrived, hops, samples.links[kept])

    def _readmit(self, back: np.ndarray) -> None:
        """A port that answers late after a silence probably crawls, and would be flooded again.

        If it is whole after all, its first few frames show that.
        """
        self._is_back[:] = False
        late = back & self.unproven & self._deep & ~self.switches.is_trunk & (self._slack == 1)
        if not late.any():
            return
        late &= self._parallels.others(1.0 * ~self.unproven) > 0  # or else its host was paused
        links = np.flatnonzero((late | opposite(late) & self.dead) & ~self._slow)
        self._set_rates(links, tuning.READMITTED * self.nominal[links])

    def _learn_drain(
        self, frame_s: np.ndarray, deep: np.ndarray, waiting_bytes: float, round_s: float
    ) -> None:
        blame = self.blame
        # Frames that are overdue have only begun to wait, and those that TCP repeated mislead too.
        queue_s = np.minimum(blame.mean_s, tuning.LATEST * blame.least_s)
        # At a shallow link, most of the queue waits in the hosts.
        queue_s += ~deep * waiting_bytes / max(self.rate[blame.busy].sum(), 1)
        kept_s = tuning.KEPT_QUEUES * np.maximum(tuning.BUSY_FRAMES * self.frame_s, frame_s)
        excess_s = np.maximum(queue_s - kept_s - blame.unused_s, 0)
        # News of a deep queue is as old as the queue is long, and a quicker drain would ring.
        # But frames should leave a slow link at once, so there that holds only for `pace_drain`.
        lag_s = tuning.DRAIN_ROUNDS * round_s + deep * ~self._slow * (excess_s + kept_s)
        self.drain = np.minimum(excess_s / (lag_s + excess_s), tuning.MOST_DRAIN) * blame.busy

    def _learn_scale(self, use: np.ndarray) -> None:
        """A link that has never been strained is taken to be as much faster as the full ones."""
        self._filled |= (use > tuning.TIGHT) | self.measured & (self.rate < self.nominal)
        full = np.sort(self.factors[self._filled & ~self.dead])
        self.usual = min(float(full[len(full) * 3 // 4]), 1) if len(full) > 2 else 1.0
        others = self._parallels.others(self.rate * (~self.dead & (self._silent_s == 0)))
        slow = self.rate < np.minimum(
            tuning.SLOW * self.usual * self.nominal, tuning.MINOR * others
        )
        self.minor, self._dispensable = self._deep & slow, others > tuning.MINOR * self.rate
        untried, faster = self._strained_s == np.inf, np.sort(self.factors[self.factors > 1])
        if len(faster) > (witnesses := max(2, (~untried).sum() // 2)):
            guess = faster[-1 - witnesses] * self.nominal
            links = np.flatnonzero(untried & (self.nominal <= self.rate) & (self.rate < guess))
            self._set_rates(links, guess[links])

    def _learn_surges(self, seen: Evidence) -> None:
        """Steps that open too fast overfill a queue. Its link seems slow while TCP recovers."""
        rows, whole = seen.counts.rows, np.maximum(self.rate, self.nominal)
        sent = np.bincount(rows["link"], rows["sent_bytes"], len(whole))
        self._surge_bytes = (self._surge_bytes + sent - whole * seen.took_s / tuning.TIGHT).clip(0)
        links = np.flatnonzero(
            (self._surge_bytes > tuning.SURGE_BYTES) & self._dispensable & self._deep
        )
        repair_s = tuning.LATEST * tuning.POLICY.full_queue_bytes / whole[links]
        self._mending_s[links], self._surge_bytes[links] = repair_s.clip(0, tuning.SILENT_S), 0

    def _file_is_doubted(self) -> bool:
        """Until more links have been found full at its rates than at others."""
        factors = self.rate / self.nominal
        right = (self._strained_s < tuning.PROBE_GAP_S) & (factors == 1)
        return bool(right.sum() <= (factors != 1).sum())

    def _learn_rates(self, links: np.ndarray, seen: Evidence) -> np.ndarray:
        """Returns whether each has refused its probe."""
        windows = self._throughput.windows(links)
        sent_s, byte_s, error, took_s, offered, doubt = windows
        rate, frame, blame = self.rate[links], self.frame_bytes[links], self.blame
        straggling = self._has_stragglers(seen)[links]
        busy = np.arange(len(byte_s))[:, None] < self._busy_rounds[links]
        blur_s = tuning.BLUR_FRAMES * self.frame_s[links] + seen.noise_s
        blur_s = blur_s + tuning.BLUR_ROUNDS * seen.took_s
        least = 1 / (sent_s + error * np.maximum(blur_s, 2 * frame / rate))
        least = np.minimum(least, offered).max(axis=0) * ~(busy[0] | straggling)
        least = np.minimum(least, np.maximum(self.nominal, self.probes.offers)[links])
        # The file's rate is likely to be right, and an earlier estimate is not.
        margin = np.where(self._deep[links], tuning.DEEP_MARGIN, 1)
        margin = np.where(self._slack[links] > 1, tuning.BOND_MARGIN, margin)
        blur_s = blur_s * np.where(rate < self.nominal[links], tuning.REFINING, margin)
        quickest_s = np.subtract(byte_s, error * blur_s, where=error < np.inf, out=0 * doubt)
        quickest_s *= (1 - error * frame).clip(0)  # S is out by a frame or so
        most = (1 + doubt) / quickest_s.clip(1e-18)

        # Bursts with gaps between them look busy too, but their queues are short for such a rate.
        queue_s = np.where(seen.offered > 0, blame.mean_s / 2, blame.least_s)[links]
        by_queue = np.maximum(frame / (queue_s.clip(0) + frame / rate), self._floors.rate[links])
        # A link that a held step has left idle keeps that step's blame, and delivers little.
        unpaced = ((seen.unpaced | self._deep & ~self._slow) & ~seen.vacated)[links]
        asked = np.clip(offered, tuning.UNPACED * rate * unpaced + 1e-9, rate)
        # Without a pace, a link may only be passing on what queues before it let through.
        is_paced = (seen.offered > 0) & ~seen.vacated
        asked = np.where((self._deep & self.overrated & is_paced)[links], rate, asked)
        busy &= blame.busy[links] & (took_s > self._stall_s[links])
        busy[: tuning.BUSY_ROUNDS - 1] = False
        delivered = np.where(busy, np.maximum(most, by_queue) / asked, np.inf)
        worst = delivered.argmin(axis=0), np.arange(len(links))
        # A few frames can show any small change, so those are left to the longest window.
        is_unsure = self._deep & self._slow | seen.vacated
        short = np.where(is_unsure, tuning.FALL_AGAIN, 1 - tuning.LEAST_CHANGE)
        has_gaps = ~self._deep & (blame.least_s < tuning.BUSY_FRAMES * self.frame_s)
        short[has_gaps & ~self.switches.is_trunk & ~is_unsure] = tuning.HELD_BACK
        falls = delivered[worst] < short[links]

        found = np.maximum(1 / byte_s[worst], by_queue)
        falls &= ~straggling | (2 * found > rate)
        exact = (
            busy
            & (
                error
                < tuning.EXACT * byte_s / np.maximum(blur_s, tuning.EXACT_FRAMES * frame / rate)
            )
            & (doubt < tuning.MOST_DOUBT)
            & (self._deep[links] & (rate < self.nominal[links]))
        )
        longest = exact.cumsum(axis=0).argmax(axis=0), np.arange(len(links))
        kept = np.where(
            exact[longest], np.maximum(1 / byte_s[longest], by_queue), np.maximum(rate, least)
        )
        self._quick.note_falls(links[falls & (found < tuning.SLOW * rate)], ~self._slow)
        self._set_rates(links, np.where(falls, found, kept))
        self._lower_opposites(links[self.rate[links] < (1 - tuning.EXACT) * rate])
        self._raise_opposites(links, rate)
        fallen = links[falls]
        self._throughput.rounds[fallen] = worst[0][falls] * self._deep[fallen]
        # One frame may only have been long in a queue, and must not bring all the others back.
        self.dead[links[(falls | ~blame.busy[links]) & ~self.aside[links]]] = False
        return self.probes.judge(links, offered, 1 / sent_s, most)

    @property
    def _stall_s(self) -> np.ndarray:
        """For so long a queue may be a host's pause, which holds up all of its ports."""
        is_port = ~self.switches.is_trunk
        if np.count_nonzero(is_port) < tuning.MANY_PORTS:
            return np.full(len(is_port), tuning.STALL_S)
        is_alone = self._parallels.others(1.0 * (self.blame.level == 0)) == 0
        return np.where(is_port & is_alone, tuning.PAUSE_S, tuning.STALL_S)

    def _has_stragglers(self, seen: Evidence) -> np.ndarray:
        """All but a few frames have left it, and those are late because TCP had to repeat them."""
        return self.minor & (seen.offered < tuning.UNPACED * self.rate)

    def _set_rates(self, links: np.ndarray, rate: np.ndarray) -> None:
        nominal = self.nominal[links]
        rate = np.where(abs(rate / nominal - 1) < tuning.LEAST_CHANGE, nominal, rate)
        changed = links[abs(rate / self.rate[links] - 1) > tuning.LASTING_CHANGE]
        self.measured[changed] = True
        self.probes.hasten(changed)
        self.rate[links] = np.clip(rate, nominal * tuning.LEAST_FACTOR, self.ceiling[links])

    def _learn_deaths(self, frames: np.ndarray, patience_s: np.ndarray, seen: Evidence) -> None:
        blame = self.blame
        # A link that should have had room, and yet delivers late, is slow.
        late = (blame.level > 0) & (blame.least_s > patience_s) & ~self._filled
        self._late_rounds = np.where(frames > 0, (self._late_rounds + 1) * late, self._late_rounds)
        crawling = self._deep & (frames > 0) & (self._late_rounds > tuning.BUSY_ROUNDS)
        crawling |= self._slow
        self._crawled_s = np.where(crawling, 0, self._crawled_s + seen.took_s * ~self.dead)
        silent = (frames == 0) & (blame.level > 0)
        self._silent_s = (
            self._silent_s + seen.took_s * (seen.counts.whole & blame.accused)
        ) * silent
        # The acknowledgements may be waiting on the way back.
        back_s = blame.mean_s[blame.busy & ~silent].max(initial=0)
        patience_s = tuning.LATEST * patience_s + 2 * back_s + seen.round_trip_s + tuning.STALL_S
        patience_s += blame.least_s * self._deep  # frames that crawl arrive in bunches
        patience_s += seen.unheard * tuning.SILENT_S  # that host may only have stalled
        died = blame.busy & (self._silent_s > patience_s) & ~self.dead
        # A cable's other direction carries the acknowledgements, so it is of no use alone. But a
        # port that has begun to crawl is as silent as a dead one, and may be a host's only way.
        self.dead |= died | opposite(died & ~self.crawled) & silent & (
            self.switches.is_trunk | self._dispensable
        )
        self.unproven |= self.dead
        # Frames that a cut loses are missed at every link before it, which would then seem slow.
        cutting = blame.busy & (self._silent_s > 0) & (died | ~self.dead) & ~self.crawled
        if (cutting & self.switches.is_trunk).any():
            self._busy_rounds[~(cutting | opposite(cutting) | self._slow)] = 0
        crossed = frames > 0
        crossed[seen.samples.links[seen.samples.arrived[seen.samples.owners]]] = True
        cut = self.dead & ~self.crawled
        self.dead[self.switches.learn(cut, crossed, seen)] = True

    def _learn_healing(self, own_s: np.ndarray, use: np.ndarray, seen: Evidence) -> np.ndarray:
        """The only way to clear a link with room to spare, and the quickest for a slow one.

        Returns the links whose healing it would see at once.
        """
        precise = (own_s > seen.noise_s * tuning.PRECISE) & (self.factors < tuning.SLOW)
        telling = (precise | (use < tuning.TIGHT)) & (own_s > 0) & (self._slack == 1)
        roomy = (use < tuning.TIGHT) & (self.blame.level == 0)
        telling &= self._quick.trusts(seen.samples, own_s == 0, roomy)
        # A host may have only ever met a queue at a deep trunk, and then sees half of each delay.
        is_clear = (use < tuning.TIGHT) & ~(self._deep & self.switches.is_trunk)
        sooner = np.where(is_clear, tuning.SOONER, tuning.SOONER_IF_FULL)
        most = telling * np.where(precise, 1 - sooner, tuning.QUICK_SHARE)
        samples = seen.samples
        elsewhere = samples.along(np.logical_or, self.blame.busy & (own_s == 0))
        samples = samples.only(~elsewhere | (samples.delay_s < samples.along(np.add, own_s)))
        needed = np.where(self._deep, tuning.QUICK_FRAMES, tuning.QUICK_FRAMES_SHALLOW)
        raised, left, again = self._quick.learn(samples, own_s, most, needed, seen.took_s)
        whole = np.maximum(self.usual * self.nominal, self.rate)[raised]
        rate = 1 / (left / self.rate[raised] + (1 - left) / whole)
        # Queues elsewhere hide how much more it can do, and only a full link is ever probed.
        leaps = ~self._deep[raised] & (rate * tuning.SLOW > self.rate[raised])
        healed = leaps | again | (rate > tuning.HEALED * whole)
        # A few frames measure it worse than its cable's other direction does, if that is near.
        other = self._opposite_rate(raised)
        is_near = (other > self.rate[raised]) & (abs(rate - other) < (1 - tuning.SLOW) * other)
        rate = np.where(is_near, other, rate)
        self._set_rates(raised, np.where(healed, whole, rate))
        return telling & precise

    def _heal_cables(self, healed: np.ndarray) -> None:
        """A cable that was slow both ways heals both ways, though queues elsewhere may hide one."""
        links = np.flatnonzero(opposite(healed & self._slow_both_ways) & (self.drain == 0))
        self._set_rates(links, np.maximum(self.nominal, self.rate)[links])
        below = self.rate < self.nominal
        self._slow_both_ways |= self._slow & opposite(self._slow)
        self._slow_both_ways &= below & opposite(below)

    def _press_bonds(self, use: np.ndarray, patience_s: np.ndarray) -> None:
        """A slow bond gains as late lanes leave its slow cable, so it is raised until some are."""
        slow = (self._slack > 1) & (self.rate < self.nominal) & (self.blame.level == 0)
        is_full = use > tuning.TIGHT * (1 - tuning.SLOW_SPARE)
        links = np.flatnonzero(slow & is_full)
        room = (1 - self.blame.usual_s[links] / patience_s[links]).clip(0, 1)
        rate = self.rate[links] * (1 + tuning.BOND_RISE * room)
        self._set_rates(links, np.minimum(rate, self.nominal[links]))

    def _learn_slowness(
        self, waits: Samples, patience_s: np.ndarray, size: np.ndarray, seen: Evidence
    ) -> None:
        """From steps too short for any window, or whose reports a long queue holds up."""
        telling = (seen.offered == 0) | self._deep & (self.blame.level > 0) & (seen.counts.lost < 1)
        telling &= ~seen.excused & (self._slack == 1)
        known = self.blame.busy | self._slow
        links, least_s, carried = self._late.learn(
            waits, patience_s, telling, known, size, seen.began, seen.took_s
        )
        frame = self._sent_bytes[links]
        rate = np.maximum(frame / (least_s + frame / self.rate[links]), carried)
        falls = (rate < tuning.UNPACED * self.rate[links]) & ~self._has_stragglers(seen)[links]
        self._quick.note_falls(links[falls], ~self._slow)
        self._set_rates(links[falls], rate[falls])

    def _probe(
        self,
        use: np.ndarray,
        frame_s: np.ndarray,
        strained: np.ndarray,
        visible: np.ndarray,
        seen: Evidence,
    ) -> None:
        below, deep, queue_s = self.rate < self.nominal, self._deep, self.blame.usual_s
        room = below * np.maximum(self.usual / self.factors.clip(1e-3) - 1, 1e-3)
        idle_s = frame_s * np.where(deep, tuning.IDLE_FRAMES, tuning.IDLE_FRAMES_SHALLOW)
        # Single frames will show its healing, unless they wait elsewhere, or already hint at it.
        self._low_s = np.minimum(self._low_s + tuning.LOW_DRIFT * frame_s, self.blame.least_s)
        hidden = (self.blame.level == 0) & (queue_s > tuning.FAIL_FRAMES * frame_s)
        hidden &= self._low_s > tuning.HINT * frame_s
        visible = visible & ~hidden & (queue_s > tuning.HINT * frame_s)
        # If its frames wait longer than at other full links, it has a queue, so no more to give.
        others = (use > tuning.TIGHT) & ~self._slow
        others_s = np.median(queue_s[others]) if others.any() else 0.0
        strained = strained | deep & self._slow & (
            queue_s - others_s > tuning.FAIL_FRAMES * frame_s
        )
        # Only a probe can clear a slow link whose frames hide its healing, even if it is not full.
        least_use = tuning.TIGHT * (1 - self._held_out)
        least_use[self.minor & ~visible] = tuning.ROOMY
        ending = seen.left_s < tuning.PROBE_ENDING_FRAMES * frame_s
        outlook = Outlook(
            self.rate,
            use,
            room,
            most=np.where(below, self.nominal / self.rate - 1, np.inf),
            wanted=(below | self._file_is_doubted()) & ~(self.minor & visible),
            full=use > least_use,
            strained=strained | self.dead | seen.lossy & ~below | ending & self.minor,
            idle=(self.rate != self.nominal) & (queue_s < idle_s),
            queue_s=np.where(deep, queue_s, np.nan),
            frame_s=frame_s,
            visible=visible,
        )
        refused, passed = self.probes.review(outlook, seen.took_s)
        self._strained_s = np.where(refused | self.blame.busy, 0, self._strained_s + seen.took_s)
        # No window can prove the file's rate, since no probe offers more.
        links = np.flatnonzero(passed & below)
        rate, nominal = np.maximum(self.rate, seen.offered)[links], self.nominal[links]
        rate = np.maximum(rate, self.usual * nominal * (deep & (self.probes.passes > 1))[links])
        self._set_rates(links, np.where(rate > tuning.TIGHT * nominal, nominal, rate))
