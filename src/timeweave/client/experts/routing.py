"""How each host learns the routing of the tokens that it sends or gets.

An all-gather tells every rank how many tokens each has for each host. Its blocks also have room
for a few tokens' targets, as much as the last calls needed, and if all fit then that is all.
Otherwise an all-to-all takes each token's record to the first rank of each host that wants it.
"""

from __future__ import annotations

import ctypes
from collections import deque
from collections.abc import Callable, Generator
from functools import cache, partial, reduce
from itertools import accumulate, groupby
from operator import or_
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from timeweave.client.buffers.leases import Leases
from timeweave.client.collectives.programs import Compiler
from timeweave.client.experts.arguments import Placement
from timeweave.client.session.pending import Receipt
from timeweave.errors import InputError
from timeweave.model.routing import MAX_TOKENS, NO_TOKEN, TARGET, Routing, busiest_host, record_type

GATHERED_BYTES = 512 << 10  # of all ranks' targets; more would cost more than a further step
LEAST_ROOM_BYTES = 256
REMEMBERED_CALLS = 16  # a block shrinks once this many in a row would have fitted in less
FLAGS_SHIFT = 29  # three flags travel above a rank's count of its own tokens

_native = ctypes.CDLL(str(Path(__file__).with_name("native.so")))
_P, _N = ctypes.c_void_p, ctypes.c_int64
_native.count_wants.argtypes = _P, _N, _N, _P, _N, _P
_native.list_wants.argtypes = _P, _N, _N, _P, _N, _N, _P, _P
_native.count_wants.restype = _native.list_wants.restype = None


class Request(NamedTuple):
    """A step to take, as `Calls._start` wants it."""

    kind: Callable[..., None]
    outs: list[np.ndarray]
    datas: list[np.ndarray]
    options: tuple[Any, ...]
    meanwhile: Callable[[], object] | None = None  # work for the next, which this one may hide


class Routed(NamedTuple):
    make_routing: Callable[[], Routing | None]  # in the process that holds its host's first rank
    row_counts: list[int]  # of each of the process's ranks
    receipts: list[Receipt]
    flags: int  # those that any rank set
    targets: list[np.ndarray]  # the rank of each choice of each own token
    count_sources: Callable[[], np.ndarray]  # the rows that each own rank gets from every rank
    most: int  # the tokens of the rank that has most
    all_targets: np.ndarray | None  # if they were gathered: `most` lines for each rank


class _Owners:
    """Ranks, divided among their hosts or among themselves."""

    def __init__(self, sizes: list[int]) -> None:
        self.count = len(sizes)
        self.of_rank = np.arange(self.count + 1).repeat([*sizes, 1]).astype(TARGET)
        self.address = self.of_rank.ctypes.data

    def wants(self, targets: np.ndarray) -> np.ndarray:
        """How many of these tokens each one wants."""
        counts = np.zeros(2 * self.count + 2, np.int64)
        where = self.address, self.count, counts.ctypes.data
        _native.count_wants(targets.ctypes.data, *targets.shape, *where)
        return counts[: self.count]


class Router:
    def __init__(self, hosts: tuple[str, ...], ranks: tuple[int, ...]) -> None:
        self._size, self._own = len(hosts), ranks
        sizes = [len(list(same)) for _, same in groupby(hosts)]
        self._hosts, self._ranks = _Owners(sizes), _Owners([1] * len(hosts))
        self._firsts = [0, *accumulate(sizes)]
        self._me = int(self._hosts.of_rank[ranks[0]])
        self._at_home = np.arange(self._size), self._hosts.of_rank[:-1].astype(int)
        self._leads_host = ranks[0] == self._firsts[self._me]
        self._leases = Leases()  # for records, which then need neither a copy nor new pages
        self._needs_bytes = deque([LEAST_ROOM_BYTES], maxlen=REMEMBERED_CALLS)

    def route(
        self, ids: list[np.ndarray], table: Placement, label: str, flags: int
    ) -> Generator[Request | None, Receipt, Routed]:
        """Yields None, and must then be left until the dispatch before it has had its all-gather.

        Then it yields the all-gather, and the all-to-all or None. It is sent each one's receipt.
        """
        own = [table.ranks.take(each, mode="wrap") for each in ids]
        yield None
        top_k, room_bytes = ids[0].shape[1], max(self._needs_bytes)
        blocks = [self._block(targets, room_bytes, flags) for targets in own]
        gathers = [np.empty((self._size, len(block)), np.int32) for block in blocks]

        def list_records() -> list[tuple[np.ndarray, np.ndarray]]:
            return [self._records(*each) for each in zip(own, blocks, strict=True)]

        early = cache(list_records) if any(each.nbytes > room_bytes for each in own) else None
        receipt = yield Request(Compiler.gather_routing, gathers, blocks, (label,), early)
        hosts = self._hosts.count
        wants, gathered = gathers[0][:, :hosts], gathers[0].view(TARGET)[:, 2 * hosts :]
        tokens = wants[self._at_home]
        if flags := reduce(or_, tokens.view(np.uint32).tolist()) >> FLAGS_SHIFT:
            tokens = wants[self._at_home] = tokens & (1 << FLAGS_SHIFT) - 1
        counts = tokens.tolist()
        if sum(counts) > MAX_TOKENS:
            raise InputError(f"the limit is {MAX_TOKENS:,} tokens in all")
        most = max(counts)
        need_bytes = room_for(most, top_k)
        is_small = need_bytes * self._size <= GATHERED_BYTES
        self._needs_bytes.append(need_bytes if is_small else LEAST_ROOM_BYTES)

        if need_bytes <= room_bytes:
            yield None
            padded = gathered[:, : most * top_k].reshape(self._size * most, top_k)
            padded = np.ascontiguousarray(padded)
            wanted = self._ranks.wants(padded).tolist()
            whole = partial(self._whole, table.count, wants, counts, padded)
            count_sources = partial(_count_sources, padded, self._size, self._own)
            row_counts = [wanted[rank] for rank in self._own]
            return Routed(whole, row_counts, [receipt], flags, own, count_sources, most, padded)

        routing, busiest = None, busiest_host(wants, self._firsts)
        # A block between two ranks starts with a record that holds how many rows will follow it.
        kind, lengths = record_type(top_k), np.ones((2, len(own), self._size), np.int64)
        lengths[0][0] += wants[:, self._me] * self._leads_host
        outs = [np.empty(self._size, kind) for _ in own]
        if self._leads_host:
            sizes = table.count, top_k, busiest, counts, int(lengths[0][0].sum())
            routing = Routing.blank(*sizes, self._leases.empty)
            outs[0] = routing.records
        datas, lengths[1] = zip(*(early or list_records)(), strict=True)
        for records, rank in zip(datas, self._own, strict=True):
            records["number"] += sum(counts[:rank])
        gets, sends = ([each.view(np.uint8) for each in side] for side in (outs, datas))
        later = yield Request(Compiler.send_routing, gets, sends, (label, *lengths * kind.itemsize))
        heads = zip(outs, lengths[0].cumsum(axis=1) - lengths[0], strict=True)
        sources = np.array([out["number"][starts] - NO_TOKEN for out, starts in heads], np.int64)
        sources -= tokens.cumsum() - tokens  # which each rank has added to all of its records
        row_counts = sources.sum(axis=1).tolist()
        receipts = [receipt, later]
        return Routed(
            lambda: routing, row_counts, receipts, flags, own, lambda: sources, most, None
        )

    def _whole(
        self, experts: int, wants: np.ndarray, counts: list[int], padded: np.ndarray
    ) -> Routing | None:
        """From the gathered targets. A short call never needs it."""
        if not self._leads_host:
            return None
        if min(counts) < (most := max(counts)):
            padded = padded[(np.arange(most) < np.array(counts)[:, None]).reshape(-1)]
        return Routing.whole(experts, busiest_host(wants, self._firsts), counts, padded)

    def _block(self, targets: np.ndarray, room_bytes: int, flags: int) -> np.ndarray:
        """Its tokens for each host, where its own gets all, and then any targets that fit."""
        if len(targets) > MAX_TOKENS:
            raise InputError(f"the limit is {MAX_TOKENS:,} tokens in all")
        hosts = self._hosts.count
        block = np.empty(hosts + room_bytes // 4, np.int32)
        (room := block[hosts:].view(TARGET)).fill(self._size)
        block[:hosts] = self._hosts.wants(targets)
        block.view(np.uint32)[self._me] = len(targets) | flags << FLAGS_SHIFT
        if targets.nbytes <= room_bytes:
            room[: targets.size] = targets.reshape(-1)
        return block

    def _records(self, targets: np.ndarray, block: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """With tokens numbered from 0, and how many records go to each rank."""
        lengths, hosts = np.ones(self._size, np.int64), self._hosts
        lengths[self._firsts[:-1]] += block[: hosts.count] & (1 << FLAGS_SHIFT) - 1
        starts = lengths.cumsum() - lengths
        records = self._leases.empty(int(lengths.sum()), record_type(targets.shape[1]))
        records["number"][starts] = NO_TOKEN + self._ranks.wants(targets)
        records["targets"][starts] = self._size
        places = np.zeros(2 * hosts.count + 1, np.int64)
        places[: hosts.count] = starts[self._firsts[:-1]] + 1
        where = hosts.address, hosts.count, self._me
        made = places.ctypes.data, records.ctypes.data
        _native.list_wants(targets.ctypes.data, *targets.shape, *where, *made)
        return records, lengths


def _count_sources(padded: np.ndarray, size: int, ranks: tuple[int, ...]) -> np.ndarray:
    by_source = padded.reshape(size, len(padded) // size, padded.shape[1])
    return np.array([(by_source == rank).any(axis=2).sum(axis=1) for rank in ranks])


def room_for(tokens: int, top_k: int) -> int:
    """Bytes for their targets, and up to a quarter more, so that calls seldom outgrow it."""
    length = tokens * top_k * TARGET.itemsize
    unit = max(LEAST_ROOM_BYTES, 1 << max(length.bit_length() - 3, 0))
    return max(-(-length // unit), 1) * unit
