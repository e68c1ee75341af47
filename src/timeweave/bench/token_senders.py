"""A dispatch or a combine through Timeweave: by those calls, or by plain all-to-alls."""

from __future__ import annotations

import time
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

import numpy as np

from timeweave.bench.senders import Outcome, TimeweaveSender, saving_of
from timeweave.bench.tokens import TokenPayload
from timeweave.client.experts.rows import sum_type
from timeweave.client.group import Group
from timeweave.client.session.pending import Receipt
from timeweave.errors import CollectiveError


class TokenCall:
    """One group's dispatch or combine among others' calls. A combine's dispatch is untimed."""

    def __init__(self, group: Group, payload: TokenPayload) -> None:
        self._group, self._payload = group, payload

    def bind(self) -> Callable[[], TokenCall]:
        """What starts it. Every rank must bind its groups in the same order."""
        if not self._payload.tokens.combine:
            return self._start_dispatch
        try:
            self._start_dispatch().wait()
        except CollectiveError as error:
            return partial(_fail, str(error))
        return partial(self._start_combine, _results_in_place(self._payload))

    def wait(self) -> Receipt:
        returned = self._pending.wait()
        if self._is_combining:
            self._payload.outs = returned
        else:
            rows, ids, weights, self._handle = returned
            self._payload.outs = rows + ids + weights
        return self._handle.receipt

    def _start_dispatch(self) -> TokenCall:
        given, start = self._payload, self._group.start
        self._pending = start.dispatch(given.x, given.ids, given.weights, placement=given.placement)
        self._is_combining = False
        return self

    def _start_combine(self, results: list[np.ndarray]) -> TokenCall:
        self._pending, self._is_combining = self._group.start.combine(results, self._handle), True
        return self


def _results_in_place(payload: TokenPayload) -> list[np.ndarray]:
    """The experts' results, in the rows that a dispatch has just returned."""
    results = payload.results()
    shared, payload.outs = payload.outs[: len(results)], []
    for rows, result in zip(shared, results, strict=True):
        rows[...] = result
    return shared


class TokenSender(TimeweaveSender):
    """A dispatch's time includes the spreading of its routing. A combine's dispatch is untimed."""

    payload: TokenPayload  # type: ignore[assignment]

    _subgroup: Group | None = None

    def _equip(self) -> None:
        world, tokens = self.group, self._spec.traffic.tokens
        assert tokens
        ranks = tokens.ranks_with(world.members[world.rank], world.members)
        if len(tokens.groups) > 1:
            self._subgroup = world.subgroup(map(world.members.index, ranks.tolist()))
        self.payload = TokenPayload(tokens, ranks, self.own.ranks, self._spec.traffic.payload)

    @property
    def own(self) -> Group:
        return self._subgroup or self.group

    def _bind(self) -> Callable[[], Any]:
        if not self.payload.tokens.combine:
            return self._dispatch
        try:
            self._dispatch()
        except CollectiveError as error:
            return partial(_fail, str(error))
        return partial(self._combine, _results_in_place(self.payload))

    def run(self) -> Outcome:
        try:
            receipt = self._call()
        except CollectiveError as error:  # even if it counts, it has returned nothing to check
            raise CollectiveError(str(error)) from None
        versions = None if self.own is self.group else {self.own.hosts[0]: receipt.version}
        return Outcome(
            time.monotonic(), receipt.version, receipt.fallback, versions, saving_of(receipt)
        )

    def _dispatch(self) -> Receipt:
        given = self.payload
        rows, ids, weights, self._handle = self.own.dispatch(
            given.x, given.ids, given.weights, placement=given.placement
        )
        given.outs = rows + ids + weights
        return self._handle.receipt

    def _combine(self, results: list[np.ndarray]) -> Receipt:
        self.payload.outs = self.own.combine(results, self._handle)
        return self._handle.receipt


class PlainSender(TokenSender):
    """The same results from an exchange of counts, and then one copy of a token for each rank."""

    def _equip(self) -> None:
        super()._equip()
        experts, dtype = self.payload.tokens.experts, self.payload.tokens.dtype
        self._row = np.dtype((dtype, experts.token_bytes // dtype.itemsize))
        choices = [("ids", np.int32, (experts.top_k,)), ("weights", np.float32, (experts.top_k,))]
        self._record = np.dtype([("row", self._row), *choices])
        # For the most that any step could need. Untouched pages cost nothing.
        most = [experts.top_k * experts.tokens, self.own.size * experts.tokens]
        self._packed, self._arrived, self._results = (
            [self.own.empty(rows * self._record.itemsize, np.uint8) for _ in self.own.ranks]
            for rows in (most[0], most[1], most[1])
        )

    def _dispatch(self) -> Receipt:
        given, group, size_bytes = self.payload, self.own, self._record.itemsize
        self._sent, self._expected = np.zeros((2, len(group.ranks), group.size), np.int64)
        self._orders, datas = [], []
        for index, ids in enumerate(given.ids):
            wants = np.zeros((group.size, len(ids)), bool)
            wants[given.placement[ids], np.arange(len(ids))[:, None]] = True
            self._sent[index], order = wants.sum(axis=1), wants.nonzero()[1]
            datas.append(self._packed[index][: len(order) * size_bytes])
            packed = datas[-1].view(self._record)
            packed["row"].view(np.uint8)[...] = given.x[index].view(np.uint8)[order]
            packed["ids"], packed["weights"] = ids[order], given.weights[index][order]
            self._orders.append(order)
        group.all_to_all(list(self._expected), list(self._sent))
        outs = self._first(self._arrived, self._expected, size_bytes)
        receipt = group.all_to_all(
            outs, datas, self._expected * size_bytes, self._sent * size_bytes
        )
        records = [out.view(self._record) for out in outs]
        own_ids = [
            np.where(given.placement[each["ids"]] == rank, each["ids"], np.int64(-1))
            for each, rank in zip(records, group.ranks, strict=True)
        ]
        given.outs = [r["row"] for r in records] + own_ids + [r["weights"] for r in records]
        return receipt

    def _bind(self) -> Callable[[], Any]:
        call = super()._bind()
        if isinstance(call, partial) and call.func == self._combine:
            packed = self._first(self._results, self._expected, self._row.itemsize)
            for flat, rows in zip(packed, call.args[0], strict=True):
                flat.view(rows.dtype).reshape(rows.shape)[...] = rows
            return partial(self._combine, packed)
        return call

    def _combine(self, results: list[np.ndarray]) -> Receipt:
        size_bytes, dtype = self._row.itemsize, self._row.base
        outs = self._first(self._packed, self._sent, size_bytes)
        counts = self._sent * size_bytes, self._expected * size_bytes
        receipt = self.own.all_to_all(outs, results, *counts)
        for out, order in zip(outs, self._orders, strict=True):
            rows = out.view(dtype).reshape(len(order), -1)[order.argsort(kind="stable")]
            terms = np.bincount(order)
            firsts = terms.cumsum() - terms
            total = rows[firsts].astype(sum_type(dtype))
            for term in range(1, terms.max()):
                total[terms > term] += rows[firsts[terms > term] + term]
            self.payload.outs.append(total.astype(dtype))
        return receipt

    @staticmethod
    def _first(buffers: list[np.ndarray], counts: np.ndarray, size_bytes: int) -> list[np.ndarray]:
        rows = counts.sum(axis=1)
        return [each[: count * size_bytes] for each, count in zip(buffers, rows, strict=True)]


def _fail(reason: str) -> NoReturn:
    raise CollectiveError(reason)
