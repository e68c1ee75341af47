"""The loop, as the other hosts would speak it on healthy links."""

from __future__ import annotations

from functools import partial
from math import inf
from time import monotonic
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.advice import (
    Advice,
    Counted,
    Deal,
    Doing,
    Frames,
    Pace,
    Report,
    link_type,
    pack,
    unpack,
)
from timeweave.pump.tables import COUNT, SAMPLES

if TYPE_CHECKING:
    from benchmarks.one_agent.others import Others

DELAY_S, ROUND_TRIP_S = 2e-5, 1e-4


def _round_s(others: Others) -> float:
    """The shortest that a coordinator would choose."""
    return max(others.scene.hosts / tuning.MOST_REPORTS_PER_S, tuning.MIN_ROUND_S)


class Coordinator:
    """It always advises the planned pace."""

    def __init__(self, others: Others) -> None:
        self._others = others

    def on_Report(self, _: int, report: Report) -> None:
        others, now_s = self._others, monotonic()
        pace = others.scene.speed, 0.0, others.library.mirror_position(), Deal.AS_IT_IS
        paces = [Pace(doing.flow, doing.step, *pace) for doing in report.doing if pace[2]]
        head = report.wiring, others.scene.coordinator, next(others.serials), _round_s(others)
        others.post(Advice(*head, True, {}, b"", b"", now_s, True, paces))


class _Reporter(NamedTuple):
    load: bytes
    counts: np.ndarray  # of a whole step
    samples: list[bytes]


class Reporters:
    """Each reports its true load, and that its links have carried that with hardly a queue."""

    def __init__(self, others: Others) -> None:
        self._others, self._scene = others, others.scene
        self._hosts = {host: self._describe(host) for host in self._scene.others}
        self._watched = np.zeros(len(self._scene.fabric.rate), bool)
        self._watched_as = b""

    def arm(self) -> None:
        self._alarms_s: dict[int, float] = {}
        self._reported: dict[int, tuple[float, float]] = {}  # when, and from what position

    def begin(self) -> None:
        for host in self._scene.others:
            self._wake(host, monotonic())

    def on_Advice(self, host: int, advice: Advice) -> None:
        if advice.watched != self._watched_as:
            self._watched[:], self._watched_as = False, advice.watched
            self._watched[np.frombuffer(advice.watched, np.int32)] = True
        if host in self._reported:
            self._wake(host, min(advice.at_s, monotonic()) + advice.round_s - ROUND_TRIP_S / 2)

    def _describe(self, host: int) -> _Reporter:
        compiled, link_count = self._scene.compiled(host), len(self._scene.fabric.rate)
        sends = compiled.dealer.choices.part.sends
        sizes = sends.along(sends.rows["path"], sends.rows["length"])
        share, (links, load) = self._scene.case.packed_share, unpack(compiled.dealer.load)
        carried = np.bincount(sends.links, sizes * share, link_count)
        counts = np.zeros(np.count_nonzero(carried), COUNT)
        counts["link"], counts["bytes"] = np.flatnonzero(carried), carried[carried > 0]
        counts["frames"] = counts["bytes"] / share / compiled.summary.frame_bytes
        drawn = np.random.default_rng(host).integers(len(sends.paths), size=SAMPLES)
        samples = [np.array(sends.paths[k], link_type(link_count)).tobytes() for k in drawn]
        return _Reporter(pack(links, load * share), counts, samples)

    def _wake(self, host: int, at_s: float) -> None:
        self._alarms_s[host] = at_s
        self._others.at(at_s, partial(self._report, host, at_s))

    def _frames(self, host: int, now_s: float, position: float) -> Frames:
        before, self._reported[host] = self._reported.get(host), (now_s, position)
        if not before:
            return Frames(Counted.NONE, b"", [], b"", DELAY_S, False, 0.0)
        _, counts, samples = self._hosts[host]
        few = len(counts) <= tuning.MOST_COUNTS
        counts = counts.copy() if few else counts[self._watched[counts["link"]]]
        for name in "frames", "bytes":
            counts[name] *= position - before[1]
        counts["sent_bytes"] = counts["bytes"]
        counts["sent_s"] = counts["entry_s"] = counts["exit_s"] = (before[0] - now_s) / 2
        delays_s = np.full(SAMPLES, DELAY_S, np.float32).tobytes()
        counted = Counted.ALL if few else Counted.WATCHED
        return Frames(counted, counts.tobytes(), samples, delays_s, DELAY_S, False, 0.0)

    def _report(self, host: int, alarm_s: float) -> None:
        others, scene, speed, now_s = self._others, self._scene, self._scene.speed, monotonic()
        if self._alarms_s.get(host) != alarm_s or not others.open:
            return
        position = min(others.library.mirror_position(), 1)
        what = (others.group ^ others.tag) % 2**48, scene.hosts, 1, 1.0, others.step
        where = position if position < 1 else inf, speed
        doing = Doing(*what, *where, self._hosts[host].load, b"", 0, 1 / speed)
        head = scene.topology.wiring, host, now_s, others.lanes[host]
        times_s = ROUND_TRIP_S / 2, ROUND_TRIP_S, 0.0
        others.post(Report(*head, *times_s, [doing], self._frames(host, now_s, position)))
        self._wake(host, now_s + 2 * _round_s(others))
