"""Which steps pack their frames, and how the loop counts their bytes.

The pace, the loads that a coordinator is told and `max_gbps` go by bytes on the wire. Plans,
relays' credit and deadlines keep the payload's size. A *ratio* is the first over the second, for
frames that cross a *scarce* link: one that could limit the step. See journal/packing.md.
"""

from __future__ import annotations

from statistics import median
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from timeweave.protocol.advice import pack, unpack
from timeweave.protocol.send.choices import Choices
from timeweave.pump.library import Progress
from timeweave.pump.limits import CODEC
from timeweave.pump.packing import Variant

# Seconds of a thread for each byte that a host sends, while it receives another.
LEAST_PUMP_S = 0.25e-9
CODEC_S = {Variant.AVX512: 0.2e-9, Variant.AVX2: 0.35e-9, Variant.PORTABLE: 1.5e-9}
SIMULATED_THREADS = 64  # for a pump that has none, and takes no time
# A load that changes makes the coordinator forget how dealing is going. So a ratio changes
BETWEEN_STEPS, WITHIN_A_STEP = 0.004, 0.03  # only by more than these shares of itself,
SAMPLE_BYTES, SAMPLE_SHARE = 1 << 20, 1 / 8  # and after the lesser of these, of a host's step
NEAR_PLAN = 0.7  # of the planned speed, either way; beyond it the plan cannot say what limits steps
LAGGING = 0.5  # of frames' round trips: hosts that take more of them are short of processor time
HOST_BOUND = 3  # times its planned time: such a lagging step varies too much to end a rest
JUDGED_STEPS = 3  # in a row that packing did not speed up, before it rests
LEAST_GAIN = 1.03  # that it must have had over the plain steps of that rest, to end it early
FIRST_REST_STEPS, MOST_REST_STEPS = 64, 4096  # a try can cost a third of each step that is judged


class Scarce(NamedTuple):
    """Each has a mark for every link of the pump's."""

    links: np.ndarray
    incoming: np.ndarray  # those of them whose load this host tells as a receiver


_scarce: WeakKeyDictionary[Choices, dict[bool, Scarce]] = WeakKeyDictionary()


def scarce_links(choices: Choices, as_planned: bool) -> Scarce:
    """In a step that does not go as planned, any link may be the one that limits it."""
    known = _scarce.setdefault(choices, {})
    if as_planned not in known:
        sends, receives, count = choices.part.sends, choices.part.receives, choices.paths.link_count
        links, incoming = np.zeros((2, choices.paths.net.link_count), bool)
        links[:count] = choices.notable_links | (not as_planned)
        links[list(choices.capped)] = True
        incoming[receives.links[~receives.first_half]] = True
        incoming[[*sends.links[sends.first_half], *choices.capped]] = False
        known[as_planned] = Scarce(links, links & incoming)
    return known[as_planned]


def could_gain(size_bytes: int, planned_s: float, threads: int) -> bool:
    """Whether a host could pack a step in less time than its links need for the plain bytes."""
    needed_s = size_bytes * (LEAST_PUMP_S + CODEC_S[CODEC.variant])
    return needed_s < (threads or SIMULATED_THREADS) * planned_s


class Ratios(NamedTuple):
    sent: float = 1.0
    received: float = 1.0

    def after(self, now: Progress, before: Progress, band: float) -> Ratios:
        """Those of the frames between two moments, or these if that is much the same."""
        sent = now.scarce_sent_bytes - before.scarce_sent_bytes
        received = now.scarce_received_bytes - before.scarce_received_bytes
        out = sent and 1 - (now.saved_sent_bytes - before.saved_sent_bytes) / sent
        back = received and 1 - (now.saved_received_bytes - before.saved_received_bytes) / received
        found = Ratios(
            out or (self.sent if now.scarce_sent_bytes else back or self.sent),
            back or (self.received if now.scarce_received_bytes else out or self.received),
        )
        differs = any(abs(new / old - 1) > band for new, old in zip(found, self, strict=True))
        return found if differs else self

    def on_wire(self, load: bytes, scarce: Scarce) -> bytes:
        """A table of bytes by link. Other links keep the plain size, and have room for that."""
        if self == PLAIN or not load:
            return load
        links, sizes = unpack(load)
        ratio = np.where(scarce.incoming[links], self.received, self.sent)
        return pack(links, np.where(scarce.links[links], sizes * ratio, sizes))


PLAIN, NOTHING = Ratios(), Progress()


class Packing:
    """What one flow's steps have shown of their data, and of whether packing it pays."""

    def __init__(self) -> None:
        self.ratios = PLAIN
        self.near_plan = True
        self._resumes_at, self._rest_steps, self._judged_step = 0, FIRST_REST_STEPS, -1
        # Steps' times over their planned ones: the latest, and those before and during a rest.
        self._times: list[float] = []
        self._packed_time = self._plain_time = 1.0

    def begin(self, step: int, could_pay: bool) -> bool:
        """Whether this step packs."""
        packs = could_pay and step >= self._resumes_at
        self.ratios = self.ratios if packs else PLAIN
        return packs

    def note_speed(self, over_planned: float) -> None:
        self.near_plan = NEAR_PLAN < over_planned < 1 / NEAR_PLAN

    def end(self, step: int, progress: Progress, over_planned: float) -> None:
        """A step that could have paid has committed, after so many times its planned time."""
        packed = step >= self._resumes_at
        if packed:
            self.ratios = self.ratios.after(progress, NOTHING, BETWEEN_STEPS)
        if step == self._judged_step:  # by its first instalment
            return
        self._judged_step = step
        lagging = progress.lags_s > LAGGING * progress.trips_s
        if packed:
            self._judge_packed(step, over_planned, lagging)
        elif len(self._times) < JUDGED_STEPS and not (lagging and over_planned > HOST_BOUND):
            self._judge_plain(step, over_planned)
        if step + 1 == self._resumes_at:
            self._times = []

    def _judge_packed(self, step: int, time: float, lagging: bool) -> None:
        self._times = [*self._times, time] if lagging and time > self._plain_time else []
        if len(self._times) == JUDGED_STEPS:
            self._packed_time, self._times = median(self._times), []
            # All hosts try again in the same step, even if they began to rest some steps apart.
            self._resumes_at = (round(step / self._rest_steps) + 1) * self._rest_steps
            self._rest_steps = min(2 * self._rest_steps, MOST_REST_STEPS)

    def _judge_plain(self, step: int, time: float) -> None:
        """Fewer packets can save a busy host more than the codec costs it."""
        self._times.append(time)
        if len(self._times) == JUDGED_STEPS:
            plain_time = median(self._times)
            gained = plain_time > LEAST_GAIN * self._packed_time
            self._plain_time = plain_time if gained else 1.0
            if gained:
                self._resumes_at, self._rest_steps = step + 1, FIRST_REST_STEPS
