"""How each host learns the routing of the tokens that it sends or gets.

An all-gather tells every rank how many tokens each has for each host. Its blocks also have room
for the tokens' targets, as much as the last calls needed, and if all fit then that is all.
Otherwise an all-to-all takes each token's record to the first rank of each host that wants it.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Generator, Sequence
from functools import cache, partial, reduce
from itertools import accumulate, groupby
from operator import or_
from typing import Any, NamedTuple

import numpy as np

from timeweave.client.buffers.leases import Leases
from timeweave.client.collectives.programs import Compiler
from timeweave.client.experts.library import native
from timeweave.client.experts.short import is_short
from timeweave.client.session.pending import Receipt
from timeweave.errors import InputError
from timeweave.model.routing import MAX_TOKENS, NO_TOKEN, TARGET, Routing, busiest_host, record_type

GATHERED_BYTES = 4 << 20  # of all ranks' targets; more would cost more than a further step
LEAST_ROOM_BYTES = 256
REMEMBERED_CALLS = 16  # a block shrinks once this many in a row would have fitted in less


class Request(NamedTuple):
    """A step to take, as `Calls._start` wants it."""

    kind: Callable[..., None]
    outs: list[np.ndarray]
    datas: list[np.ndarray]
    options: tuple[Any, ...]
    meanwhile: Callable[[], object] | None = None  # work for the next, which this one may hide


class Census(NamedTuple):
    """For a layer that must know its counts before the rows come. Its process has one rank."""

    by_expert: np.ndarray  # its own tokens
    # It gets the rank's rows and every expert's tokens, as soon as the first step is held.
    tell: Callable[[int, np.ndarray], object]


class Routed(NamedTuple):
    make_routing: Callable[[], Routing | None]  # in the process that holds its host's first rank
    row_counts: list[int]  # of each of the process's ranks
    receipts: list[Receipt]
    flags: int  # those that any rank set
    targets: list[np.ndarray]  # the rank of each choice of each own token
    sources: Sequence[np.ndarray]  # the rows that each own rank gets from every rank
    most: int  # the tokens of the rank that has most
    # If a call can be short: of each own rank's rows, among `most` places for every rank.
    places: list[np.ndarray] | None


class Router:
    def __init__(self, hosts: tuple[str, ...], ranks: tuple[int, ...]) -> None:
        self._size, self._own = len(hosts), ranks
        sizes = [len(list(same)) for _, same in groupby(hosts)]
        self._host_of = np.arange(len(sizes) + 1).repeat([*sizes, 1]).astype(TARGET)
        self._hosts, self._ranks = len(sizes), np.arange(self._size + 1).astype(TARGET)
        self._narrow = np.min_scalar_type(self._size)  # a target, as it is gathered
        self._firsts = [0, *accumulate(sizes)]
        self._me = int(self._host_of[ranks[0]])
        self._leads_host = ranks[0] == self._firsts[self._me]
        self._leases = Leases()  # for records, which then need neither a copy nor new pages
        self._needs_bytes = deque([LEAST_ROOM_BYTES], maxlen=REMEMBERED_CALLS)

    def route(
        self, own: list[np.ndarray], experts: int, label: str, flags: int, census: Census | None
    ) -> Generator[Request | None, Receipt, Routed]:
        """Yields None, and must then be left until the dispatch before it has had its all-gather.

        Then it yields the all-gather, and the all-to-all or None. It is sent each one's receipt.
        `own` has the targets of each own rank's tokens.
        """
        yield None
        size, top_k, room_bytes = self._size, own[0].shape[1], max(self._needs_bytes)
        # A block has its rank's tokens for each host, their number, flags, any census, and targets.
        head = self._hosts + 2 + (size + experts if census else 0)
        blocks, gathers, early, tell = [], [], None, None
        for targets in own:
            blocks.append(block := np.empty(head + room_bytes // 4, np.int32))
            gathers.append(self._leases.empty((size, len(block)), block.dtype))
            native.count_wants(targets, self._host_of, block)
            block[self._me] = block[self._hosts] = len(targets)
            block[self._hosts + 1] = flags
            (room := block[head:].view(self._narrow)).fill(size)
            if targets.size <= len(room):
                room[: targets.size] = targets.ravel()
            else:
                early = cache(partial(self._list_records, own, blocks))
        if census:
            columns = slice(self._hosts + 2, head)
            blocks[0][columns] = np.concatenate([self.wants(own[0]), census.by_expert])
            tell = partial(_tell, census, gathers[0][:, columns], self._own[0])
        receipt = yield Request(Compiler.gather_routing, gathers, blocks, (label, tell), early)

        gathered = gathers[0]
        counts, all_flags = gathered[:, self._hosts : self._hosts + 2].T.tolist()
        if sum(counts) > MAX_TOKENS:
            raise InputError(f"the limit is {MAX_TOKENS:,} tokens in all")
        most, flags = max(counts), reduce(or_, all_flags)
        need_bytes = room_for(most, top_k, size)
        is_small = need_bytes * size <= GATHERED_BYTES
        self._needs_bytes.append(need_bytes if is_small else LEAST_ROOM_BYTES)

        if need_bytes <= room_bytes:
            yield None
            padded = gathered[:, head:].view(self._narrow)[:, : most * top_k]
            places, sources, row_counts = [], [], []
            for rank in self._own:
                found, by_source = np.empty(size * most, np.int64), np.empty(size, np.int64)
                row_counts.append(native.list_wanted(padded, top_k, rank, found, by_source))
                places.append(found[: row_counts[-1]])
                sources.append(by_source)
            whole = partial(self._whole, experts, top_k, gathered, counts, padded)
            if is_short(size, most, 1):
                return Routed(whole, row_counts, [receipt], flags, own, sources, most, places)
            routing = whole()  # a job may hold a thousand handles, so they keep no more than this
            return Routed(lambda: routing, row_counts, [receipt], flags, own, sources, most, None)

        wants = gathered[:, : self._hosts]
        routing, busiest = None, busiest_host(wants, self._firsts)
        # A block between two ranks starts with a record that holds how many rows will follow it.
        kind, lengths = record_type(top_k), np.ones((2, len(own), size), np.int64)
        lengths[0][0] += wants[:, self._me] * self._leads_host
        outs = [np.empty(size, kind) for _ in own]
        if self._leads_host:
            sizes = experts, top_k, busiest, counts, int(lengths[0][0].sum())
            routing = Routing.blank(*sizes, self._leases.empty)
            outs[0] = routing.records
        datas, lengths[1] = zip(
            *(early() if early else self._list_records(own, blocks)), strict=True
        )
        for records, rank in zip(datas, self._own, strict=True):
            records["number"] += sum(counts[:rank])
        gets, sends = ([each.view(np.uint8) for each in side] for side in (outs, datas))
        later = yield Request(Compiler.send_routing, gets, sends, (label, *lengths * kind.itemsize))
        heads = zip(outs, lengths[0].cumsum(axis=1) - lengths[0], strict=True)
        firsts = NO_TOKEN + np.cumsum(counts) - counts  # which each rank has added to its records
        sources = [out["number"][starts] - firsts for out, starts in heads]
        row_counts = [int(each.sum()) for each in sources]
        receipts = [receipt, later]
        return Routed(lambda: routing, row_counts, receipts, flags, own, sources, most, None)

    def wants(self, targets: np.ndarray) -> np.ndarray:
        """How many of these tokens each rank wants."""
        native.count_wants(targets, self._ranks, counts := np.empty(self._size, np.int32))
        return counts

    def _whole(
        self, experts: int, top_k: int, gathered: np.ndarray, counts: list[int], padded: np.ndarray
    ) -> Routing | None:
        """From the gathered targets. A short call never needs it."""
        if not self._leads_host:
            return None
        wants = gathered[:, : self._hosts]
        count = int(wants[:, self._me].sum())
        sizes = experts, top_k, busiest_host(wants, self._firsts), counts, count
        routing = Routing.blank(*sizes, self._leases.empty)
        own = self._own[0], self._firsts[self._me + 1] - self._own[0]
        native.list_gathered(padded, top_k, np.array(counts, np.int32), *own, routing.records)
        return routing

    def _list_records(
        self, own: list[np.ndarray], blocks: list[np.ndarray]
    ) -> list[tuple[np.ndarray, np.ndarray]]:
        """Each own rank's, with tokens numbered from 0, and how many go to each rank."""
        listed = []
        for targets, block in zip(own, blocks, strict=True):
            lengths = np.ones(self._size, np.int64)
            lengths[self._firsts[:-1]] += block[: self._hosts]
            starts = lengths.cumsum() - lengths
            records = self._leases.empty(int(lengths.sum()), record_type(targets.shape[1]))
            records["number"][starts] = NO_TOKEN + self.wants(targets).astype(np.uint32)
            records["targets"][starts] = self._size
            places = starts[self._firsts[:-1]] + 1
            native.list_wants(targets, self._host_of, self._me, places, records)
            listed.append((records, lengths))
        return listed


def _tell(census: Census, columns: np.ndarray, rank: int) -> None:
    totals = columns.sum(axis=0)
    census.tell(int(totals[rank]), totals[len(columns) :])


def room_for(tokens: int, top_k: int, ranks: int) -> int:
    """Bytes for their targets, and up to a quarter more, so that calls seldom outgrow it."""
    length = tokens * top_k * (1 if ranks < 256 else 2)
    unit = max(LEAST_ROOM_BYTES, 1 << max(length.bit_length() - 3, 0))
    return max(-(-length // unit), 1) * unit
