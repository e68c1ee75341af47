"""What the coordinator knows of each host, by whatever way its reports come."""

from __future__ import annotations

from math import inf

import numpy as np

from timeweave.protocol import tuning
from timeweave.protocol.advice import link_type
from timeweave.protocol.coordinate.blame import Samples
from timeweave.protocol.coordinate.columns import distinct
from timeweave.protocol.coordinate.digests import DELAY, HEARD, MOVED, SEAT, joined, sizes_of
from timeweave.protocol.coordinate.gatherers import Source
from timeweave.pump.tables import COUNT

REPORT_BYTES = 1000  # beside its counts


class News:
    """One round's digests, end to end. Its times are on the coordinator's clock."""

    def __init__(self, sources: list[Source]) -> None:
        digests = self.digests = [source.digest for source in sources]
        self._made_s = np.array([source.digest.made_s + source.offset_s for source in sources])
        # These two have a row for each report.
        self.counted, sizes = joined(digests, "hosts", HEARD), sizes_of(digests, "hosts", HEARD)
        self.lost = self.counted["lost"] + np.repeat([source.lost for source in sources], sizes)
        # These three leave out the reports that were overtaken, of which only the counts are news.
        latest = np.flatnonzero(self.counted["lost"] >= 0)
        self.heard, self.made_s = self.counted.take(latest), self._made_s.repeat(sizes)[latest]
        self.gatherers = np.repeat([digest.gatherer for digest in digests], sizes)[latest]
        self.hosts = distinct(self.heard["host"].astype(np.intp))
        self.seats = joined(digests, "seats", SEAT)
        self.seats_s = self._made_s.repeat(sizes_of(digests, "seats", SEAT)) - self.seats["age_s"]
        self.loads = b"".join([digest.loads for digest in digests])
        self.moves = joined(digests, "moves", MOVED), b"".join([it.moved for it in digests])
        self.shared = joined(digests, "shared", np.dtype(np.int32))
        self.wire_bytes = sum(len(it.counts) for it in digests) + REPORT_BYTES * len(self.heard)

    def counts(self, place: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """COUNT rows, and the time from which each one's times count."""
        rows = np.frombuffer(bytearray().join([digest.counts for digest in self.digests]), COUNT)
        rows["link"] = place[rows["link"]]
        return rows, self._made_s.repeat(sizes_of(self.digests, "counts", COUNT))

    def units(self) -> tuple[np.ndarray, bytes, bytes]:
        """The hosts of the reports that have UNIT rows, those rows, and their links."""
        hosts = self.counted["host"][self.counted["has_units"]]
        rows, links = zip(*((it.units, it.unit_links) for it in self.digests), strict=True)
        return hosts, b"".join(rows), b"".join(links)

    def samples(self, place: np.ndarray) -> Samples:
        rows = joined(self.digests, "samples", DELAY)
        links = place[joined(self.digests, "paths", link_type(len(place)))]
        delay_s, hops = rows["delay_s"].astype(float), rows["hops"].astype(np.int64)
        return Samples(delay_s, rows["arrived"].copy(), hops, links)


class Roll:
    def __init__(self, host_count: int, me: int) -> None:
        # Of each one's latest report, on the coordinator's clock; and when it last told of a stall.
        self.heard_s, self.sent_s, self.stalled_s = np.full((3, host_count), -inf)
        self.left_s = np.full(host_count, -1.0)  # until its timetables were then to end
        self.gatherer = np.full(host_count, -1)  # or the coordinator, if it reports directly
        self._me, self.direct_rounds = me, np.zeros(host_count, int)  # in a row, of its own

    @property
    def count(self) -> int:
        return int(np.count_nonzero(self.gatherer >= 0))

    def note(self, news: News) -> np.ndarray:
        """Returns the hosts whose reports have come by another way than before."""
        heard, gatherers, hosts = news.heard, news.gatherers, news.heard["host"].astype(np.intp)
        switched = hosts[(self.gatherer[hosts] != gatherers) & (self.gatherer[hosts] >= 0)]
        self.direct_rounds[hosts] = (self.direct_rounds[hosts] + 1) * (gatherers == self._me)
        if len(switched):  # neither way can tell how many were lost
            news.lost[np.isin(news.counted["host"], switched)] = 1
        self.sent_s[hosts] = sent_s = news.made_s - heard["age_s"]
        self.heard_s[hosts] = heard_s = sent_s + heard["waited_s"]
        stalled = heard["stall_s"] > tuning.STALL_S
        self.stalled_s[hosts[stalled]] = heard_s[stalled]
        self.left_s[hosts] = heard["left_s"]
        self.gatherer[hosts] = gatherers
        return switched

    def may_be_sending(self, now: float) -> np.ndarray:
        """A host may be far behind its timetable, and its reports late."""
        return self.left_s > (now - self.heard_s) / tuning.QUIET_ROUNDS
