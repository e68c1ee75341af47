"""`dispatch` and `combine`: their checks, their buffers, and the step that moves the rows.

Each is a generator that yields its routing steps and returns its last one, so that the same code
serves a call that blocks and one in flight.
"""

from __future__ import annotations

import zlib
from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

import numpy as np

from timeweave.client.buffers.arguments import check_reduction
from timeweave.client.buffers.copying import Copy
from timeweave.client.buffers.leases import Leases
from timeweave.client.buffers.memory import locate
from timeweave.client.collectives.calls import Calls
from timeweave.client.collectives.programs import Compiler, TermStep, TokenStep, sum_order
from timeweave.client.experts import arguments, short
from timeweave.client.experts.arguments import describe
from timeweave.client.experts.handle import Handle
from timeweave.client.experts.routing import Request, Router
from timeweave.client.experts.rows import Grouping, Packing, as_rows, contribute, sum_type
from timeweave.client.messages.route import without_reform
from timeweave.client.session.pending import Pending, Receipt, joined
from timeweave.errors import CollectiveError, InputError, OutcomeUnknown
from timeweave.model.documents import require
from timeweave.model.routing import MAX_ROW_BYTES, ROUTED_AT, TokenKind
from timeweave.protocol.sums import StandardFloats

MAX_LABEL = 100  # characters for the rows; the agents take 200 in all
_NO_SIDES = np.zeros((0, 0), np.uint8)

Arrays = list[np.ndarray]


def _taken(name: str, rows: np.ndarray, by: Grouping | None) -> np.ndarray:
    """A rank with one expert usually wants its rows as they came."""
    if by is None or (len(by.row) == len(rows) and (by.row[1:] > by.row[:-1]).all()):
        return rows
    return rows.take(by.row, axis=0, mode="clip")


@dataclass(frozen=True, slots=True)
class Layer:
    """What a layer above asks of a dispatch."""

    # It makes the result of the received "rows" or "scales", and zeroes any padding.
    take: Callable[[str, np.ndarray, Grouping | None], Any] = _taken
    flags: int = 0  # the handle gets those that any rank passes
    purpose: str = ""  # calls that differ in it never pair
    source_order: Sequence[int] = ()
    alignment: int = 1


@dataclass(slots=True)
class Outcome:
    """What a call makes as it goes."""

    in_flight: bool
    made: list[Any] = field(default_factory=list)  # its result is the last, once the rows are held
    make: Callable[[], Any] | None = None  # in a short call, whose result is made on demand
    inputs: Arrays = field(default_factory=list)  # those that it reads after its first step
    handle: Handle | None = None
    receipts: list[Receipt] = field(default_factory=list)  # of its routing steps

    def result(self, receipt: Receipt) -> Any:
        """Given the receipt of its last step, which moved the rows, so its version comes first."""
        assert self.handle
        self.handle.receipt = joined([receipt, *reversed(self.receipts)], receipt.step)
        return self.held()

    def held(self) -> Any:
        """Its result, or None if that could not be made. Its last step must have been held."""
        if self.make and not self.made:
            self.made.append(self.make())
        return self.made[-1] if self.made else None

    def add_to(self, error: BaseException | None) -> None:
        if isinstance(error, OutcomeUnknown):
            error.hold(error._doubt, self.held(), is_early=True)


class Next(NamedTuple):
    request: Request | None
    is_last: bool


Steps = Generator[Request | None, Receipt, Request]


def advance(steps: Steps, receipt: Any = None) -> Next:
    try:
        return Next(steps.send(receipt), False)
    except StopIteration as end:
        return Next(end.value, True)


def start_step(calls: Calls, request: Request | None) -> Pending:
    assert request
    pending = calls._start(request.kind, request.outs, request.datas, *request.options)
    if request.meanwhile:
        request.meanwhile()
    return pending


def guarded(calls: Calls, name: str, given: Sequence[Any], call: Callable[[], Any]) -> Any:
    """Whatever stops this rank between two steps breaks the group, as it does in a step."""
    lists = (each if isinstance(each, list | tuple) else [each] for each in given)
    try:
        arrays = [it for it in chain(*lists) if isinstance(it, np.ndarray)]
        calls._channel.hazards.enter(calls._channel, [], arrays)
    except BaseException as error:
        calls.refuse(name, error, [], [])
    try:
        return call()
    except CollectiveError:
        raise
    except BaseException as error:
        calls.refuse(name, error, [], [])


class TokenCalls:
    """One generation's. Its `dispatch` and `combine` are `Group`'s, and block through `call`."""

    def __init__(self, calls: Calls, hosts: tuple[str, ...], ranks: tuple[int, ...]) -> None:
        self._calls, self._size, self._ranks = calls, len(hosts), ranks
        self._router, self._leases = Router(hosts, ranks), Leases()
        self._dispatches = 0  # that have had a routing of their own
        self.routing: Pending | None = None  # it ends once the latest dispatch in flight is routed

    def call(self, method: Callable[..., Steps], *arguments: Any) -> Any:
        return guarded(
            self._calls, method.__name__, arguments, partial(self._run, method, arguments)
        )

    def _run(self, method: Callable[..., Steps], arguments: Sequence[Any]) -> Any:
        outcome, channel = Outcome(in_flight=False), self._calls._channel
        steps = method(self, outcome, *arguments)
        try:
            step = advance(steps)
            if self.routing and not step.is_last:
                self.routing.let_end()
            while not step.is_last:
                step = advance(steps, step.request and start_step(self._calls, step.request).wait())
        except OutcomeUnknown as unknown:  # it does not matter, since no row has moved
            raise CollectiveError(without_reform(str(unknown))).with_fields(unknown) from None
        finally:  # else an error would keep it, and its buffers, until a garbage collection
            steps.close()
        if channel.seat.identity.can_reform:
            channel.ledger.unreturned[channel.ledger.numbered + 1] = outcome.held
        try:
            return outcome.result(start_step(self._calls, step.request).wait())
        except OutcomeUnknown as unknown:
            outcome.add_to(unknown)
            raise

    def dispatch(
        self,
        outcome: Outcome,
        x: Any,
        expert_ids: Any,
        weights: Any,
        num_experts: Any,
        placement: Any,
        scales: Any,
        by_expert: bool,
        handle: Handle | None,
        layer: Layer = Layer(),
    ) -> Steps:
        count = len(self._ranks)
        if handle is not None:
            self._check(handle)
            given = expert_ids is not None or placement is not None or by_expert > handle.by_expert
            require(not given, "a handle fixes expert_ids, placement and by_expert: give none")
            fixed = handle.placement.count
            if num_experts is not None and num_experts != fixed:
                raise InputError(f"num_experts is {num_experts}, but the handle is for {fixed}")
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
        outcome.inputs, rows, staging = xs, xs, None
        if not short.is_short(self._size, max(lengths), packing.whole_bytes):
            rows, staging = self._stage(xs, outcome)  # it goes on while the routing travels
        packed, age = packing.sides(), self._age(handle)
        if handle is None:
            routed = f"dispatch: {label}, to {describe(ids[0])} of {table.name}"
            routed += ", by expert" if by_expert else ""
            # The rows' own ids will replace these, in the type that the caller uses.
            blank = np.empty((0, top_k), ids[0].dtype if ids[0].dtype.kind == "i" else int)
            number = self._dispatches = self._dispatches + 1
            found = yield from self._router.route(sides["ids"], table, routed, layer.flags)
            outcome.receipts = found.receipts
            handle = Handle(
                receipt=found.receipts[0],
                maker=self,
                step=found.receipts[0].step,
                number=number,
                routed=found,
                placement=table,
                ranks=self._ranks,
                in_lists=isinstance(x, list | tuple),
                by_expert=bool(by_expert),
                token_counts=lengths,
                ids=[blank] * count,
                source_order=layer.source_order,
                alignment=layer.alignment,
            )
        if self._is_short(handle, packing.whole_bytes):
            datas = short.gathered(packing, xs, packed, handle.routed.most)
            outs = [np.empty((self._size * len(it), it.shape[1]), np.uint8) for it in datas]
            outcome.make = partial(_selected, handle, packing, outs, layer)
            label = _short_label(outcome, handle, f"dispatch: {label}", age, layer.purpose)
            return Request(Compiler.gather_rows, outs, datas, (label,))
        if not staging:
            rows, staging = self._stage(xs, outcome)
        datas = [each.reshape(-1).view(np.uint8) for each in rows]
        staging.finish()
        outs = self._leases.take([each * packing.whole_bytes for each in handle.row_counts])
        finish = partial(_unpacked, handle, packing, outs, layer)
        ending = _ending(outcome, handle, label, layer.purpose, finish)
        step = _token_step(handle, "dispatch", packing.row_bytes, packed, *ending)
        return Request(Compiler.move_tokens, outs, datas, (step,))

    def combine(
        self,
        outcome: Outcome,
        results: Any,
        handle: Handle,
        weights: Any,
        wide: bool,
        reproducible: Any,
        purpose: str = "",
    ) -> Steps:
        yield from ()  # it has no routing steps
        self._check(handle)
        count = len(self._ranks)
        rows = arguments.read_rows("results", results, count, handle.result_counts)
        dtype, width = rows[0].dtype, rows[0].shape[1]
        check_reduction(dtype, "sum")
        factors = None if weights is None else arguments.read_factors(weights, rows)
        like = np.empty((0, width), sum_type(dtype) if wide else dtype)
        _check_row(row_bytes := width * like.itemsize)

        is_short = short.is_short(self._size, handle.routed.most, row_bytes)
        terms = rows
        if factors or handle.groupings[0] or like.dtype != dtype:
            terms = self._lease_rows(handle.row_counts, like)
            for index, (term, own) in enumerate(zip(terms, rows, strict=True)):
                contribute(term, own, factors[index] if factors else None, handle.groupings[index])
        manner = "wide " * (like.dtype != dtype) + "weighted " * (factors is not None)
        label = f"{manner}rows of {describe(rows[0])}"

        is_float = dtype.kind not in "iu"  # integers agree in any order
        order, is_ordered = sum_order(reproducible), is_float and bool(reproducible)
        if self._is_short(handle, row_bytes):
            room = self._size * handle.routed.most
            datas = [short.spread(*each, room) for each in zip(terms, handle.places, strict=True)]
            outs = [np.empty_like(each) for each in datas]
            outcome.make = partial(_summed_shortly, handle, outs, dtype, order)
            label = "reproducible " * is_ordered + f"combine of {label}"
            label = _short_label(outcome, handle, label, self._age(handle), purpose)
            return Request(Compiler.return_rows, outs, datas, (label,))
        if is_ordered or (is_short and is_float):
            expected = np.array([each.counts for each in handle.terms])
            outs = self._lease_rows(expected.sum(axis=1).tolist(), like)
            finish = partial(_summed_in_order, handle, outs, dtype, order)
            ending = _ending(outcome, handle, f"reproducible combine of {label}", purpose, finish)
            back = TermStep(handle.source_counts * width, expected * width, *ending)
            return Request(Compiler.return_terms, outs, terms, (back,))
        outs = self._lease_rows(handle.token_counts, like)
        ending = _ending(outcome, handle, label, purpose, partial(_rounded, handle, outs, dtype))
        step = _token_step(handle, "combine", row_bytes, [_NO_SIDES] * count, *ending)
        return Request(Compiler.move_tokens, outs, terms, (step,))

    def _is_short(self, handle: Handle, row_bytes: int) -> bool:
        """The same on every rank."""
        routed = handle.routed
        return routed.all_targets is not None and short.is_short(self._size, routed.most, row_bytes)

    def _age(self, handle: Handle | None) -> int:
        """It names a handle as its step does, but is the same in each round of a program's loop."""
        return self._dispatches - handle.number if handle else 0

    def _stage(self, xs: Arrays, outcome: Outcome) -> tuple[Arrays, Copy]:
        """The rows in shared memory, and the copy to there, which has begun."""
        rows = xs if all(map(locate, xs)) else self._lease_rows([*map(len, xs)], xs[0])
        staging = Copy([] if rows is xs else list(zip(rows, xs, strict=True)))
        staging.start(first=0 if outcome.in_flight else 1)
        return rows, staging

    def _check(self, handle: Any) -> None:
        if not isinstance(handle, Handle):
            raise InputError(f"handle is a {type(handle).__name__}, not what dispatch returned")
        if handle.maker is not self:
            raise InputError("the handle is stale: it is another group's or generation's")

    def _lease_rows(self, counts: Sequence[int], like: np.ndarray) -> Arrays:
        flats = self._leases.take([count * like.shape[1] * like.itemsize for count in counts])
        return [as_rows(flat, count, like) for flat, count in zip(flats, counts, strict=True)]


def _ending(
    outcome: Outcome, handle: Handle, label: str, purpose: str, finish: Callable[[], Any]
) -> tuple[str, Callable[[], None]]:
    """The last step's label, and what makes the result once the rows are held, as hosts commit."""
    outcome.handle, made = handle, outcome.made
    label += f"{ROUTED_AT}{handle.step}{purpose and ', '}{purpose}"
    return label, lambda: made.append(finish())


def _short_label(outcome: Outcome, handle: Handle, label: str, age: int, purpose: str) -> str:
    outcome.handle = handle
    return f"{label}, routed {age} dispatches ago{purpose and ', '}{purpose}"


def _summed_shortly(handle: Handle, outs: Arrays, dtype: np.dtype, order: Sequence[int]) -> Any:
    parts, size = zip(outs, handle.routed.targets, strict=True), handle.placement.size
    return _rounded(handle, [short.summed(*each, size, order) for each in parts], dtype)


def _summed_in_order(handle: Handle, outs: Arrays, dtype: np.dtype, order: Sequence[int]) -> Any:
    parts = zip(handle.terms, outs, handle.token_counts, strict=True)
    return _rounded(handle, [terms.sum(out, tokens, order) for terms, out, tokens in parts], dtype)


def _rounded(handle: Handle, sums: Arrays, dtype: np.dtype) -> Any:
    if sums[0].dtype == dtype:
        return handle.given(sums)
    with StandardFloats():
        return handle.given([each.astype(dtype, copy=False) for each in sums])


def _token_step(
    handle: Handle, kind: TokenKind, row_bytes: int, sides: Arrays, *rest: Any
) -> TokenStep:
    sizes_bytes = row_bytes, sides[0].shape[1]
    routing = handle.routing.encode(*sizes_bytes) if handle.routing else np.zeros(0, np.int64)
    return TokenStep(kind, routing, sides, *rest)


def _unpacked(handle: Handle, packing: Packing, outs: Arrays, layer: Layer) -> Any:
    parts = [packing.unpack(*each) for each in zip(outs, handle.row_counts, strict=True)]
    return _received(handle, parts, layer)


def _selected(handle: Handle, packing: Packing, outs: Arrays, layer: Layer) -> Any:
    parts = [packing.select(*each) for each in zip(outs, handle.places, strict=True)]
    return _received(handle, parts, layer)


def _received(
    handle: Handle, parts: list[dict[str, Any]], layer: Layer
) -> tuple[Any, Any, Any, Handle]:
    for index, (got, rank) in enumerate(zip(parts, handle.ranks, strict=True)):
        if (ids := got.get("ids")) is not None:
            handle.ids[index] = handle.placement.ids_for(rank, handle.ids[index].dtype)[ids]
        got["ids"] = handle.ids[index].copy()
    for got, by in zip(parts, handle.groupings, strict=True):
        for name, each in got.items():
            if name in ("rows", "scales"):
                got[name] = layer.take(name, each, by)
            elif by:
                got[name] = by.pick(each, -1 if name == "ids" else 0)
    rows, scales, ids, weights = (
        handle.given([got[name] for got in parts]) if name in parts[0] else None
        for name in ("rows", "scales", "ids", "weights")
    )
    return rows if scales is None else (rows, scales), ids, weights, handle


def _check_row(row_bytes: int) -> None:
    if row_bytes > MAX_ROW_BYTES:
        raise InputError(f"a row takes {row_bytes:,} bytes, and the limit is {MAX_ROW_BYTES:,}")


def _abridge(label: str) -> str:
    if len(label) <= MAX_LABEL:
        return label
    return f"{label[: MAX_LABEL - 20]}... (hash {zlib.crc32(label.encode()):08x})"
