"""One call's share of a topology, kept as the few links and relays that it has any of."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from timeweave.model.documents import require
from timeweave.model.limits import MAX_SENDS
from timeweave.model.schedule import Schedule
from timeweave.model.topology import Topology

SHARE_LIMITS = dict.fromkeys(("links", "rates", "relays", "rooms"), MAX_SENDS)
_OF_THE_WHOLE = ("names", "index", "tail", "head", "wiring", "latency_ps", "ceiling", "bond")


class Amounts(NamedTuple):
    """A long array that is mostly zeros."""

    at: np.ndarray
    values: np.ndarray

    @classmethod
    def of(cls, dense: np.ndarray) -> Amounts:
        return cls(at := np.flatnonzero(dense != 0), dense[at])

    def dense(self, length: int) -> np.ndarray:
        array = np.zeros(length, self.values.dtype)
        array[self.at] = self.values
        return array

    def fits(self, length: int) -> bool:
        inside = np.all((self.at >= 0) & (self.at < length))
        return bool(inside and np.all(np.isfinite(self.values) & (self.values >= 0)))


@dataclass(frozen=True, kw_only=True, eq=False)
class Share(Topology):
    """For verifying and storing a schedule, not for planning one.

    Nodes and links keep the whole's numbers, and only `rate` and `relay_buffer` differ from it.
    """

    whole: Topology
    rates: Amounts  # bytes a second, by link
    rooms: Amounts  # bytes, by host

    @classmethod
    def of(cls, whole: Topology, rates: Amounts, rooms: Amounts) -> Share:
        fits = rates.fits(len(whole.tail)) and rooms.fits(len(whole.hosts))
        require(fits, "its share of the links and relays is malformed")
        parts = whole.hosts, whole.links, whole.switches, whole.routing
        share = cls(*parts, whole=whole, rates=rates, rooms=rooms)
        vars(share).update((name, getattr(whole, name)) for name in _OF_THE_WHOLE)
        return share

    @property
    def rate(self) -> np.ndarray:
        return self.rates.dense(len(self.tail))

    @property
    def relay_buffer(self) -> np.ndarray:
        return self.rooms.dense(len(self.hosts))


def share_columns(shares: Sequence[Share]) -> dict[str, np.ndarray]:
    """As a file holds them, end to end."""
    return {
        "links": np.concatenate([share.rates.at for share in shares]),
        "rates": np.concatenate([share.rates.values for share in shares]).view(np.int64),
        "relays": np.concatenate([share.rooms.at for share in shares]),
        "rooms": np.concatenate([share.rooms.values for share in shares]),
    }


def share_of(schedule: Schedule, whole: Topology) -> Share:
    """What a schedule takes of `whole`, even if it was planned on a copy with lower rates."""
    workload = schedule.workload
    if isinstance(workload.topology, Share):
        return workload.topology
    takes = not workload.moves_nothing
    amounts = workload.rate * takes, workload.topology.relay_buffer * takes
    return Share.of(whole, *map(Amounts.of, amounts))
