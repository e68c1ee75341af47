"""The search's strands and their trees: how they start, and how they are halved and widened."""

from __future__ import annotations

from collections.abc import Sequence
from copy import copy
from typing import NamedTuple

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload
from timeweave.plan.forest import binding
from timeweave.plan.forest.cutting import Cutting, offsets_at
from timeweave.plan.ragged import offsets_of


class Kind(NamedTuple):
    """Calls that are in flight together, and perhaps without the others."""

    number: int
    load: np.ndarray  # on each link, of those of them that keep their schedules


class Call(NamedTuple):
    """A call to plan. All the calls of one search share a topology and its usable links."""

    workload: Workload
    copies: int = 1  # twins, which all take the same trees
    rooms: np.ndarray | None = None  # what it may hold on each of its hosts, if not a shared buffer
    previous: Schedule | None = None  # one that is running, whose trees it keeps where it can
    kind: Kind | None = None

    @property
    def passes_on(self) -> np.ndarray:
        """For each of its hosts, whether that may relay."""
        workload, hosts = self.workload, list(self.workload.hosts)
        rooms = workload.topology.relay_buffer[hosts] if self.rooms is None else self.rooms
        return workload.may_relay[hosts] & ((rooms > 0) | (workload.collective == "all-gather"))

    def sent_straight(self) -> Call:
        """With no room on any host, so that it holds nothing in transit."""
        return self._replace(rooms=np.zeros(len(self.workload.hosts), np.int64), previous=None)


class Streams(NamedTuple):
    """Those of all calls that have bytes, call by call."""

    first: np.ndarray  # by call
    root: np.ndarray  # a host
    target: np.ndarray  # of an all-to-all's stream; else -1
    size: np.ndarray
    grains: np.ndarray

    @classmethod
    def of(cls, calls: Sequence[Call], cuttings: Sequence[Cutting]) -> Streams:
        columns = []
        for call, cutting in zip(calls, cuttings, strict=True):
            hosts, traffic = np.array(call.workload.hosts, np.int32), call.workload.traffic
            root, *others = talks = traffic.nonzero()
            target = hosts[others[0]] if others else np.full(len(root), -1, np.int32)
            size = traffic[talks]
            grains = np.minimum(-(-size // cutting.repeats), cutting.grains)
            columns.append((hosts[root], target, size, grains))
        first = offsets_of(np.array([len(column[0]) for column in columns]))
        return cls(first, *map(np.concatenate, zip(*columns, strict=True)))


class Seedlings(NamedTuple):
    """Some strands of one call, with no seats for guests."""

    stream: np.ndarray  # among the call's
    first_grain: np.ndarray
    grains: np.ndarray


class Strands:
    """New strands and nodes go at the end, so the work of a change follows its size."""

    def __init__(
        self, calls: Sequence[Call], cuttings: Sequence[Cutting], weights: np.ndarray, width: int
    ) -> None:
        """A call's bytes count for its `weights` on the links, and for each of its copies."""
        self.calls, self.streams, self.width = calls, Streams.of(calls, cuttings), width
        self.repeats = np.array([cutting.repeats for cutting in cuttings])
        self._weights = weights * [call.copies for call in calls]
        self.count = self.nodes = 0
        self._records = np.zeros(0, binding.STRAND)
        self.host, self.parent = np.zeros((2, 0), np.int32)
        self.passes_on, self.routes = np.zeros(0, np.uint8), np.zeros((0, width), np.int32)
        self.forest = binding.Forest()

    @property
    def records(self) -> np.ndarray:
        return self._records[: self.count]

    def sow(self, number: int, seedlings: Seedlings, place: np.ndarray, seats: int) -> np.ndarray:
        """Add unplanted strands of one call, and return their numbers.

        A tree's members are in the order of their `place`, so that a domain's are together.
        """
        call, count = self.calls[number], len(seedlings.stream)
        stream, hosts = self.streams.first[number] + seedlings.stream, np.array(call.workload.hosts)
        is_pair = call.workload.collective == "all-to-all"
        members = 2 if is_pair else len(hosts)
        width, first = min(members + seats, len(place)), self.nodes
        added = self._reserve(np.full(count, width))
        host, passes_on = (
            it[first : self.nodes].reshape(count, width) for it in (self.host, self.passes_on)
        )
        records = self._records[self.count - count : self.count]
        if is_pair:
            host[:, 0], host[:, 1] = self.streams.root[stream], self.streams.target[stream]
        else:
            order = np.argsort(place[hosts])
            host[:, :members], passes_on[:, :members] = hosts[order], call.passes_on[order]
            records["root"] = np.searchsorted(place[hosts[order]], place[self.streams.root[stream]])
        records["members"], records["call"], records["stream"] = members, number, stream
        records["first_grain"], records["grains"] = seedlings.first_grain, seedlings.grains
        records["port"], records["is_summed"] = -1, call.workload.collective == "reduce-scatter"
        self._weigh(slice(self.count - count, self.count))
        return added

    def halve(self, chosen: np.ndarray) -> None:
        """Both halves keep the tree, so no load changes. Each strand must have two grains."""
        halves = self._duplicate(chosen, self._records["nodes"][chosen])
        records, kept = self._records, self._records["grains"][chosen] // 2
        records["first_grain"][halves] += kept
        records["grains"][halves] -= kept
        records["grains"][chosen] = kept
        whole = records["bytes"][chosen]
        self._weigh(chosen)
        records["bytes"][halves] = whole - records["bytes"][chosen]

    def widen(self, chosen: np.ndarray, nodes: np.ndarray) -> None:
        """Give these strands that many nodes, of which the new ones are empty seats."""
        wider = self._duplicate(chosen, nodes)
        self._records[chosen] = self._records[wider]
        self.count -= len(chosen)
        if self.nodes > 1.25 * (nodes := self.records["nodes"]).sum():  # the rest are unused
            kept = _ranges(self.records["first"], nodes)
            for column in self.host, self.parent, self.passes_on, self.routes:
                column[: len(kept)] = column.take(kept, axis=0)
            self.records["first"], self.nodes = offsets_of(nodes)[:-1], len(kept)

    def merge(self, spare: np.ndarray) -> None:
        """Join strands of a stream, within the bytes that each link has to spare.

        No search may follow, since a strand's grains are then no longer in one range.
        """
        order = np.lexsort((-self.records["grains"], self.records["stream"]))
        binding.library.forest_merge(self.forest, self.width, order, len(order), spare)
        kept = self.records[self.records["grains"] > 0]
        self._records[: len(kept)], self.count = kept, len(kept)

    def snapshot(self) -> Strands:
        """A copy that later changes leave alone."""
        kept = copy(self)
        kept.forest = binding.Forest()
        kept._resize(self.count, self.nodes)
        return kept

    def _weigh(self, chosen: np.ndarray | slice) -> None:
        records = self._records[chosen]
        call, stream, first = (
            records["call"],
            records["stream"],
            records["first_grain"].astype(np.int64),
        )
        whole = self.streams.size[stream], self.repeats[call], self.streams.grains[stream]
        start, stop = offsets_at(first, *whole), offsets_at(first + records["grains"], *whole)
        self._records["bytes"][chosen] = np.rint((stop - start) * self._weights[call])

    def _duplicate(self, chosen: np.ndarray, nodes: np.ndarray) -> np.ndarray:
        old, added = self._records[chosen], self._reserve(nodes)
        first = self._records["first"][added]
        self._records[added] = old
        self._records["first"][added], self._records["nodes"][added] = first, nodes
        source, target = (_ranges(it, old["nodes"]) for it in (old["first"], first))
        for column in self.host, self.parent, self.passes_on, self.routes:
            column[target] = column.take(source, axis=0)
        return added

    def _reserve(self, nodes: np.ndarray) -> np.ndarray:
        """Add strands with so many loose nodes."""
        firsts, count = self.nodes + offsets_of(nodes), self.count + len(nodes)
        if count > len(self._records) or firsts[-1] > len(self.host):
            self._resize(2 * count, 2 * int(firsts[-1]))
        records = self._records[self.count : count]
        records[:] = 0
        records["first"], records["nodes"] = firsts[:-1], nodes
        self.parent[self.nodes : firsts[-1]] = binding.LOOSE
        self.count, self.nodes = count, int(firsts[-1])
        return np.arange(count - len(nodes), count)

    def _resize(self, strands: int, nodes: int) -> None:
        def moved(array: np.ndarray, used: int, length: int) -> np.ndarray:
            new = np.zeros((length, *array.shape[1:]), array.dtype)  # unused pages take no memory
            new[:used] = array[:used]
            return new

        self._records = moved(self._records, self.count, strands)
        self.host, self.parent, self.passes_on, self.routes = (
            moved(it, self.nodes, nodes)
            for it in (self.host, self.parent, self.passes_on, self.routes)
        )
        by_node = {"host": self.host, "parent": self.parent, "passes_on": self.passes_on}
        self.forest.set(strands=self._records, routes=self.routes, **by_node)


def _ranges(firsts: np.ndarray, counts: np.ndarray) -> np.ndarray:
    return np.arange(counts.sum()) + np.repeat(firsts - offsets_of(counts)[:-1], counts)
