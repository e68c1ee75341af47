"""`dispatch` and `combine`: their checks, their buffers, and the step that moves the rows."""

from __future__ import annotations

import zlib
from collections.abc import Callable, Sequence
from functools import partial, reduce
from itertools import chain
from typing import Any, TypeVar

import numpy as np

from timeweave.client.arguments import check_reduction
from timeweave.client.calls import Calls
from timeweave.client.copying import Copy
from timeweave.client.experts import arguments
from timeweave.client.experts.arguments import describe
from timeweave.client.experts.handle import Handle
from timeweave.client.experts.leases import Leases
from timeweave.client.experts.routing import Router
from timeweave.client.experts.rows import Packing, as_rows, contribute, sum_type
from timeweave.client.memory import locate
from timeweave.client.pending import Receipt
from timeweave.client.programs import Compiler, TermStep, TokenStep, sum_order
from timeweave.errors import CollectiveError, InputError, OutcomeUnknown
from timeweave.model.documents import require
from timeweave.model.routing import MAX_ROW_BYTES, ROUTED_AT, TokenKind
from timeweave.protocol.sums import StandardFloats

MAX_LABEL = 100  # characters for the rows; the agents take 200 in all
_NO_SIDES = np.zeros((0, 0), np.uint8)

T = TypeVar("T")
Arrays = list[np.ndarray]
MakeStep = Callable[
    [str, Callable[[], None]], TokenStep | TermStep
]  # given its label and its `then`
Take = Callable[[np.ndarray, np.ndarray | None], Any]  # makes a result of all rows, or of some


def _taken(rows: np.ndarray, chosen: np.ndarray | None) -> np.ndarray:
    """A rank with one expert usually wants its rows as they came."""
    if chosen is None or (len(chosen) == len(rows) and (chosen[1:] > chosen[:-1]).all()):
        return rows
    return rows.take(chosen, axis=0, mode="clip")


class TokenCalls:
    """One generation's. Its `dispatch` and `combine` are `Group`'s, and are made through `call`."""

    def __init__(self, calls: Calls, hosts: tuple[str, ...], ranks: tuple[int, ...]) -> None:
        self._calls, self._size, self._ranks = calls, len(hosts), ranks
        self._router, self._leases = Router(calls, hosts, ranks), Leases()

    def call(self, method: Callable[..., T], *arguments: Any) -> T:
        """Whatever stops this rank between two steps breaks the group, as it does in a step."""
        if (hazards := self._calls._channel.hazards).calls:  # they may write what this one reads
            given = (each if isinstance(each, list | tuple) else [each] for each in arguments)
            try:
                hazards.wait([], [each for each in chain(*given) if isinstance(each, np.ndarray)])
            except BaseException as error:
                self._calls.refuse(method.__name__, error, [], [])
        try:
            return method(self, *arguments)
        except CollectiveError:
            raise
        except BaseException as error:
            self._calls.refuse(method.__name__, error, [], [])

    def dispatch(
        self,
        x: Any,
        expert_ids: Any,
        weights: Any,
        num_experts: Any,
        placement: Any,
        scales: Any,
        by_expert: bool,
        handle: Handle | None,
        take: Take = _taken,
        flags: int = 0,
        purpose: str = "",
        source_order: Sequence[int] = (),
    ) -> tuple[Any, Any, Any, Handle]:
        """The last four are for a layer above. Calls that differ in `purpose` never pair."""
        count = len(self._ranks)
        if handle is not None:
            self._check(handle)
            given = expert_ids is not None or placement is not None or by_expert > handle.by_expert
            require(not given, "a handle fixes expert_ids, placement and by_expert: give none")
        xs = arguments.read_rows("x", x, count, handle.token_counts if handle else ())
        lengths = [len(each) for each in xs]
        sides = {
            name: arguments.read_rows(name, value, count, lengths)
            for name, value in (("weights", weights), ("scales", scales))
            if value is not None
        }
        label = _abridge(
            ", ".join(f"{name} of {describe(a[0])}" for name, a in ({"rows": xs} | sides).items())
        )
        if handle is None:
            table = arguments.read_placement(num_experts, placement, self._size)
            require(expert_ids is not None, "give expert_ids, or a handle")
            ids = arguments.read_ids(expert_ids, lengths, table.count)
            sides["ids"] = [each.astype(table.id_type) for each in ids]
        top_k = (handle.ids if handle else ids)[0].shape[1]
        if "weights" in sides and (width := sides["weights"][0].shape[1]) != top_k:
            raise InputError(f"weights has {width} columns, but a token chooses {top_k} experts")
        packing = Packing(xs, sides)
        _check_row(packing.whole_bytes)
        rows = xs if all(map(locate, xs)) else self._lease_rows(lengths, xs[0])
        staging = Copy([] if rows is xs else list(zip(rows, xs, strict=True)))
        staging.start(first=1)  # it goes on while the routing travels
        earlier: list[Receipt] = []
        if handle is None:
            routed = f"dispatch: {label}, to {describe(ids[0])} of {table.name}"
            routed += ", by expert" if by_expert else ""
            found = self._router.route(sides["ids"], table, routed, flags)
            routing, row_counts, earlier, flags = found[:4]
            # The rows' own ids will replace these, in the type that the caller uses.
            blank = np.empty((0, top_k), ids[0].dtype if ids[0].dtype.kind == "i" else int)
            form = self._ranks, isinstance(x, list | tuple), bool(by_expert), lengths, row_counts
            rest = [blank] * count, flags, found.targets, found.count_sources, source_order
            handle = Handle(earlier[0], self, earlier[0].step, routing, table, *form, *rest)
        packed, datas = packing.sides(), [each.reshape(-1).view(np.uint8) for each in rows]
        staging.finish()
        outs = self._leases.take([each * packing.whole_bytes for each in handle.row_counts])
        finish = partial(_received, handle, packing, outs, take)
        step = partial(_token_step, handle, "dispatch", packing.row_bytes, packed)
        result = self._move(handle, Compiler.move_tokens, outs, datas, step, label, purpose, finish)
        handle.receipt = reduce(_joined, [*earlier, handle.receipt])
        return result

    def combine(
        self,
        results: Any,
        handle: Handle,
        weights: Any,
        wide: bool,
        reproducible: Any = False,
        purpose: str = "",
    ) -> Any:
        self._check(handle)
        count = len(self._ranks)
        rows = arguments.read_rows("results", results, count, handle.result_counts)
        dtype, width = rows[0].dtype, rows[0].shape[1]
        check_reduction(dtype, "sum")
        factors = None if weights is None else arguments.read_factors(weights, rows)
        like = np.empty((0, width), sum_type(dtype) if wide else dtype)
        _check_row(row_bytes := width * like.itemsize)

        terms = rows
        if factors or handle.groupings[0] or like.dtype != dtype:
            terms = self._lease_rows(handle.row_counts, like)
            for index, (term, own) in enumerate(zip(terms, rows, strict=True)):
                contribute(term, own, factors[index] if factors else None, handle.groupings[index])
        manner = "wide " * (like.dtype != dtype) + "weighted " * (factors is not None)
        label = f"{manner}rows of {describe(rows[0])}"
        kind: Callable[..., None] = Compiler.move_tokens
        step: MakeStep = partial(_token_step, handle, "combine", row_bytes, [_NO_SIDES] * count)
        lengths = handle.token_counts
        if ordered := bool(reproducible) and dtype.kind not in "iu":  # integers agree in any order
            expected = np.array([each.counts for each in handle.terms])
            kind, label = Compiler.return_terms, f"reproducible combine of {label}"
            step = partial(TermStep, handle.source_counts * width, expected * width)
            lengths = expected.sum(axis=1).tolist()
        outs = self._lease_rows(lengths, like)

        def finish() -> Any:
            sums = outs
            if ordered:
                parts = zip(handle.terms, outs, handle.token_counts, strict=True)
                sums = [
                    each.sum(out, tokens, sum_order(reproducible)) for each, out, tokens in parts
                ]
            with StandardFloats():
                return handle.given([each.astype(dtype, copy=False) for each in sums])

        return self._move(handle, kind, outs, terms, step, label, purpose, finish)

    def _check(self, handle: Any) -> None:
        if not isinstance(handle, Handle):
            raise InputError(f"handle is a {type(handle).__name__}, not what dispatch returned")
        if handle.maker is not self:
            raise InputError("the handle is stale: it is another group's, or from before reform()")

    def _move(
        self,
        handle: Handle,
        kind: Callable[..., None],
        outs: Arrays,
        datas: Arrays,
        make_step: MakeStep,
        label: str,
        purpose: str,
        finish: Callable[[], T],
    ) -> T:
        """`finish` makes the result as soon as the rows are held, while the hosts commit."""
        made: list[T] = []
        if (channel := self._calls._channel).seat.identity.can_reform:
            self._calls._channel.ledger.unreturned[channel.ledger.numbered + 1] = made
        label += f"{ROUTED_AT}{handle.step}{purpose and ', '}{purpose}"
        step = make_step(label, lambda: made.append(finish()))
        try:
            handle.receipt = self._calls._start(kind, outs, datas, step).wait()
        except OutcomeUnknown as unknown:
            unknown.result = made[-1] if made else None
            raise
        return made[-1]

    def _lease_rows(self, counts: Sequence[int], like: np.ndarray) -> Arrays:
        flats = self._leases.take([count * like.shape[1] * like.itemsize for count in counts])
        return [as_rows(flat, count, like) for flat, count in zip(flats, counts, strict=True)]


def _token_step(
    handle: Handle, kind: TokenKind, row_bytes: int, sides: Arrays, *rest: Any
) -> TokenStep:
    sizes_bytes = row_bytes, sides[0].shape[1]
    routing = handle.routing.encode(*sizes_bytes) if handle.routing else np.zeros(0, np.int64)
    return TokenStep(kind, routing, sides, *rest)


def _received(
    handle: Handle, packing: Packing, outs: Arrays, take: Take
) -> tuple[Any, Any, Any, Handle]:
    parts = [packing.unpack(*each) for each in zip(outs, handle.row_counts, strict=True)]
    for index, (got, rank) in enumerate(zip(parts, handle.ranks, strict=True)):
        if (ids := got.get("ids")) is not None:
            handle.ids[index] = handle.placement.ids_for(rank, handle.ids[index].dtype)[ids]
        got["ids"] = handle.ids[index].copy()
    for got, by in zip(parts, handle.groupings, strict=True):
        for name, each in got.items():
            if name in ("rows", "scales"):
                got[name] = take(each, by.row if by else None)
            elif by:
                got[name] = each[by]
    rows, scales, ids, weights = (
        handle.given([got[name] for got in parts]) if name in parts[0] else None
        for name in ("rows", "scales", "ids", "weights")
    )
    return rows if scales is None else (rows, scales), ids, weights, handle


def _joined(earlier: Receipt, later: Receipt) -> Receipt:
    """The step that moves the rows is last, and its version comes first."""
    fallback = earlier.fallback or later.fallback
    return Receipt(later.versions + earlier.versions, fallback, later.step)


def _check_row(row_bytes: int) -> None:
    if row_bytes > MAX_ROW_BYTES:
        raise InputError(f"a row takes {row_bytes:,} bytes, and the limit is {MAX_ROW_BYTES:,}")


def _abridge(label: str) -> str:
    if len(label) <= MAX_LABEL:
        return label
    return f"{label[: MAX_LABEL - 20]}... (hash {zlib.crc32(label.encode()):08x})"
