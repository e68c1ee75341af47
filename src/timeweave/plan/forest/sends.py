"""One call's strands as a schedule. A send keeps one pace, so its share is the sum of its paces."""

from __future__ import annotations

from dataclasses import replace

import numpy as np

from timeweave.model.limits import MAX_SENDS
from timeweave.model.schedule import Schedule
from timeweave.model.share import Amounts, Share
from timeweave.model.topology import PS_PER_S
from timeweave.plan.build import uses_buffer
from timeweave.plan.forest import binding, tuning
from timeweave.plan.forest.cutting import offsets_at
from timeweave.plan.forest.strands import Strands
from timeweave.plan.options import Options
from timeweave.plan.ragged import group_by, offsets_of

METHOD = "joint paths"


class Sends:
    """A call's chunks on their routes, not yet timed."""

    def __init__(self, strands: Strands, own: np.ndarray, repeats: int, options: Options) -> None:
        """`own` are the call's strands. If any tree has a second hop, they repeat so often."""
        self._strands, self._own = strands, own
        self.call, self.options = strands.calls[strands.records["call"][own[0]]], options
        self.workload = self.call.workload.as_streams() if options.streamed else self.call.workload
        strand, self.offset, self.size = _chunks(strands, own, repeats, bool(options.chunks))
        stream = strands.records["stream"][strand]
        self._root, self._target = strands.streams.root[stream], strands.streams.target[stream]
        self._list(strands, strand)
        self.later = int(self._sends["depth"].max())  # hops after the first, in its deepest tree
        self.flight_s = int(self._sends["flown_ps"].max()) / PS_PER_S  # the longest, from a root
        self.repeats = repeats if self.later else 1
        self._piece = -(-self.size // self.repeats)
        route_bytes = np.bincount(self._sends["route"], self._piece[self._sends["chunk"]])
        hop_bytes = np.repeat(route_bytes, np.diff(self._offsets))
        self._period_bytes = used, size = Amounts.of(np.bincount(self._links, hop_bytes))
        # With the bytes that each link could have sent while the pipeline fills and drains.
        self.load = Amounts(used, size * (self.repeats + self.later))

    def __len__(self) -> int:
        return len(self._sends)

    @property
    def has_guests(self) -> bool:
        """Whether a host passes on bytes that are neither its own nor for it."""
        relays = self._sends["relay"][self._sends["relay"] >= 0]
        return bool(len(relays)) and (
            self.workload.collective == "all-to-all" or not self.workload.in_job[relays].all()
        )

    def repeated(self, repeats: int) -> Sends:
        is_same = repeats == self.repeats or not self.later
        return self if is_same else Sends(self._strands, self._own, repeats, self.options)

    def schedule(self, time_s: float) -> Schedule:
        """On the share that lets it end in that time, but for latency and the cost of messages.

        It has no certificate yet.
        """
        workload, sends = self.workload, self._sends
        period_ps = int(np.ceil(time_s * PS_PER_S / (self.repeats + self.later)))
        if self.options.streamed:  # a host's messages take their time beside its bytes
            cost_ps = int(np.bincount(self._senders()).max()) * self.call.workload.message_cost_ps
            period_ps = max(period_ps, cost_ps // self.repeats)
        start_ps = (
            self._in_turns_ps(period_ps) if workload.message_cost_ps else self._starts_ps(period_ps)
        )
        used, size = self._period_bytes
        rates = Amounts(used, size * PS_PER_S / period_ps)
        nobody, summed = np.full(len(self._root), -1), workload.collective == "reduce-scatter"
        return Schedule(
            workload=replace(
                workload, topology=Share.of(workload.topology, rates, self._rooms(period_ps))
            ),
            chunk_origin=nobody if summed else self._root,
            chunk_target=self._root if summed else self._target,
            chunk_offset=self.offset,
            chunk_bytes=self.size,
            route_offsets=self._offsets,
            route_links=self._links,
            send_chunk=sends["chunk"].copy(),
            send_route=sends["route"].copy(),
            send_start_ps=start_ps,
            send_end_ps=start_ps + period_ps,
            certificate=np.zeros(0),
            method=METHOD,
            epochs=self.options.epochs or 0,
            repeats=self.repeats,
            period_ps=period_ps * (self.repeats > 1),
        )

    def _list(self, strands: Strands, chunks: np.ndarray) -> None:
        nodes = strands.records["nodes"][chunks]
        most = int(nodes.sum()) - len(chunks)
        sends, offsets = np.empty(most, binding.SEND), np.zeros(most + 1, np.int64)
        links, slots = np.empty(most * strands.width, np.int32), 2 << most.bit_length()
        listing = binding.Listing(
            latency_ps=self.workload.topology.latency_ps,
            sends=sends,
            send_of=np.empty(nodes.max(), np.int64),
            offsets=offsets,
            links=links,
            slots=np.full(slots, -1, np.int32),
            slot_count=slots,
        )
        binding.library.forest_sends(strands.forest, strands.width, chunks, len(chunks), listing)
        self._sends, self._offsets = sends[: listing.send_count], offsets[: listing.route_count + 1]
        self._links = links[: self._offsets[-1]]

    def _senders(self) -> np.ndarray:
        return self.workload.topology.tail[self._links[self._offsets[:-1]]][self._sends["route"]]

    def _starts_ps(self, period_ps: int) -> np.ndarray:
        """A piece goes on as soon as it has arrived."""
        sends = self._sends
        if not self.later:
            return np.zeros(len(sends), np.int64)
        far_ps = sends["depth"] * period_ps + sends["flown_ps"]
        # A sum's terms leave as late as they can, so that a relay holds the first least long.
        is_summed = self.workload.collective == "reduce-scatter"
        return far_ps.max() - far_ps if is_summed else far_ps - sends["flight_ps"]

    def _in_turns_ps(self, period_ps: int) -> np.ndarray:
        """A stage starts once the one before has landed. A host starts its sends one by one."""
        workload, sender, depth = self.workload, self._senders(), self._sends["depth"]
        stage = self.later - depth if workload.collective == "reduce-scatter" else depth
        start_ps, opens_ps, cost_ps = np.zeros(len(stage), np.int64), 0, workload.message_cost_ps
        for number in range(self.later + 1):
            sends = np.flatnonzero(stage == number)
            first, order = group_by(sender[sends], len(workload.topology.hosts))
            turn = np.arange(len(sends)) - first[sender[sends[order]]]
            start_ps[sends[order]] = opens_ps + turn * cost_ps
            landed_ps = (start_ps + self._sends["flight_ps"])[sends].max()
            opens_ps = int(landed_ps) + max(period_ps, cost_ps)
        return start_ps

    def _rooms(self, period_ps: int) -> Amounts:
        """A relay has room for every piece that comes before the first has left."""
        relayed = self._sends[self._sends["relay"] >= 0]
        relayed = relayed[uses_buffer(self.workload)[relayed["relay"]]]
        is_summed = self.workload.collective == "reduce-scatter"
        waits_ps = self._sends["flight_ps"].max() if is_summed else relayed["flight_ps"]
        pieces = 3 + waits_ps // period_ps if self.repeats > 1 else 1
        room = np.zeros(len(self.workload.topology.hosts), np.int64)
        np.add.at(room, relayed["relay"], self._piece[relayed["chunk"]] * pieces)
        return Amounts.of(room)


def sends_of(strands: Strands, options: Options, is_free: bool) -> list[Sends]:
    """For each call. With `is_free`, its repeats are chosen anew for the depth of its trees."""
    call = strands.records["call"]
    owns = np.split(np.argsort(call, kind="stable"), np.bincount(call).cumsum()[:-1])
    return [sends_of_call(strands, own, options, is_free) for own in owns]


def sends_of_call(strands: Strands, own: np.ndarray, options: Options, is_free: bool) -> Sends:
    sends = Sends(strands, own, int(strands.repeats[strands.records["call"][own[0]]]), options)
    return sends.repeated(_better_repeats(sends)) if is_free else sends


def _better_repeats(sends: Sends) -> int:
    repeats, later, size = sends.repeats, sends.later, sends.size.mean()
    while later > tuning.FILLING_LOSS * repeats and (2 * repeats) ** 2 < later * size:
        repeats *= 2
    exportable = repeats
    while exportable % 2 == 0 and exportable * len(sends) > MAX_SENDS:
        exportable //= 2
    return exportable if later <= tuning.EXPORT_LOSS * exportable else repeats


def _merged(strands: Strands, own: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """One strand for all of a stream that take the same routes, with its first grain and grains."""
    stream, grains = strands.records["stream"][own], strands.records["grains"][own].astype(np.int64)
    if len(own) > np.ptp(stream) + 1:
        prints = np.empty(len(own), np.uint64)
        binding.library.forest_fingerprints(strands.forest, strands.width, own, len(own), prints)
        order = np.lexsort((prints, stream))
        differs = (np.diff(stream[order]) != 0) | (np.diff(prints[order]) != 0)
        firsts = np.flatnonzero(np.append(True, differs))
        own, stream = own[order[firsts]], stream[order[firsts]]
        grains = np.add.reduceat(grains[order], firsts)
    before = offsets_of(grains)[:-1]
    is_first = np.append(True, np.diff(stream) != 0)
    return own, before - np.maximum.accumulate(before * is_first), grains


def _chunks(
    strands: Strands, own: np.ndarray, repeats: int, by_grain: bool
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Each chunk's strand, offset and bytes. A strand is one chunk, or one for each grain."""
    own, first, grains = _merged(strands, own)
    if by_grain:
        first = np.repeat(first - offsets_of(grains)[:-1], grains) + np.arange(grains.sum())
        own, grains = np.repeat(own, grains), np.ones_like(first)
    stream = strands.records["stream"][own]
    whole = strands.streams.size[stream], repeats, strands.streams.grains[stream]
    start, stop = offsets_at(first, *whole), offsets_at(first + grains, *whole)
    return own[stop > start], start[stop > start], (stop - start)[stop > start]
