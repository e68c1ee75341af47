"""`dispatch` and `combine`: their checks, their buffers, and the step that moves the rows.

Each is a generator that yields its routing steps and returns its last one, so that the same code
serves a call that blocks and one in flight.
"""

from __future__ import annotations

import zlib
from collections.abc import Callable, Generator, Iterable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache, partial
from itertools import groupby, repeat
from typing import Any, NamedTuple

import numpy as np

from timeweave.client.buffers.arguments import check_reduction, dtype_name
from timeweave.client.buffers.copying import Copy
from timeweave.client.buffers.leases import Leases
from timeweave.client.buffers.memory import locate
from timeweave.client.collectives.calls import Calls
from timeweave.client.collectives.programs import Compiler, TermStep, TokenStep, sum_order
from timeweave.client.experts import arguments, short
from timeweave.client.experts.arguments import describe, read_rows
from timeweave.client.experts.handle import Handle
from timeweave.client.experts.routing import Census, Request, Router
from timeweave.client.experts.rows import (
    ABSENT,
    Grouping,
    Kind,
    Packing,
    Teams,
    add_terms,
    as_rows,
    contribute,
    sum_type,
    turns_of,
)
from timeweave.client.messages.route import without_reform
from timeweave.client.session.pending import Pending, Receipt, joined
from timeweave.errors import CollectiveError, InputError, OutcomeUnknown
from timeweave.model.documents import require
from timeweave.model.routing import BY_HOST, MAX_ROW_BYTES, ROUTED_AT, TokenKind
from timeweave.protocol.sums import StandardFloats

MAX_LABEL = 100  # characters for the rows; the agents take 200 in all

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
    on_counts: Callable[[int, np.ndarray], object] | None = None  # as in a `Census`, on all ranks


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
        if self.receipts:
            receipt = joined([receipt, *reversed(self.receipts)], receipt.step)
        self.handle.receipt = receipt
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
    try:
        arrays = []
        for each in given:
            for it in each if isinstance(each, (list, tuple)) else (each,):
                if isinstance(it, np.ndarray):
                    arrays.append(it)
        hazards = calls._channel.hazards
        hazards.enter(calls._channel, [], arrays, hazards.rivals([], arrays))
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
        self._everyone = tuple(range(self._size))
        self._by_host = tuple(tuple(own) for _, own in groupby(self._everyone, hosts.__getitem__))
        self._numbers = np.arange(self._size, dtype=np.int64)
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
        count, absent = len(self._ranks), [ABSENT] * len(self._ranks)
        if handle is not None:
            self._check(handle)
            given = expert_ids is not None or placement is not None or by_expert > handle.by_expert
            require(not given, "a handle fixes expert_ids, placement and by_expert: give none")
            fixed = handle.placement.count
            if num_experts is not None and num_experts != fixed:
                raise InputError(f"num_experts is {num_experts}, but the handle is for {fixed}")
        xs = read_rows("x", x, count, handle.token_counts if handle else ())
        lengths = [*map(len, xs)]
        weights = absent if weights is None else read_rows("weights", weights, count, lengths)
        scales = absent if scales is None else read_rows("scales", scales, count, lengths)
        if handle is None:
            table = arguments.read_placement(num_experts, placement, self._size)
            require(expert_ids is not None, "give expert_ids, or a handle")
            ids, targets = arguments.read_ids(expert_ids, lengths, table)
        else:
            table, ids, targets = handle.placement, absent, handle.routed.targets
        if (width := weights[0].shape[1]) not in (0, top_k := targets[0].shape[1]):
            raise InputError(f"weights has {width} columns, but a token chooses {top_k} experts")
        kinds = [(each[0].shape[1], each[0].dtype) for each in (xs, weights, scales, ids)]
        packing, label = _form(*kinds, table.id_type)
        outcome.inputs, rows, staging = xs, xs, None
        if not short.is_short(self._size, max(lengths), packing.whole_bytes):
            rows, staging = self._stage(xs, outcome)  # it goes on while the routing travels
        sides, age = [*map(packing.sides, weights, scales, ids)], self._age(handle)
        id_type = None
        if handle is None:
            routed = f"dispatch: {label}, to {describe(ids[0])} of {table.name}"
            routed += ", by expert" * bool(by_expert) + ", counts first" * bool(layer.on_counts)
            id_type = ids[0].dtype if ids[0].dtype.kind == "i" else np.dtype(int)
            census = layer.on_counts and Census(_count(ids[0], table.count), layer.on_counts)
            number = self._dispatches = self._dispatches + 1
            found = yield from self._router.route(targets, table.count, routed, layer.flags, census)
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
                ids=absent,
                source_order=layer.source_order,
                alignment=layer.alignment,
            )
        outcome.handle, most, places = handle, handle.routed.most, handle.routed.places
        if places is not None and short.is_short(self._size, most, packing.whole_bytes):
            datas = [*map(packing.lines, xs, sides, repeat(most))]
            outs = [np.empty((self._size * most, packing.whole_bytes), np.uint8) for _ in xs]
            outcome.make = partial(_received, handle, packing, outs, places, id_type, layer)
            label = _short_label(f"dispatch: {label}", age, layer.purpose)
            return Request(Compiler.gather_rows, outs, datas, (label,))
        if not staging:
            rows, staging = self._stage(xs, outcome)
        datas = [each.reshape(-1).view(np.uint8) for each in rows]
        staging.finish()
        outs = self._leases.take([each * packing.whole_bytes for each in handle.row_counts])
        finish = partial(_received, handle, packing, outs, handle.row_counts, id_type, layer)
        ending = _ending(outcome, handle, label, layer.purpose, finish)
        step = _token_step(handle, "dispatch", packing.row_bytes, sides, *ending)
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
        count, routed, size = len(self._ranks), handle.routed, self._size
        terms = rows = read_rows("results", results, count, handle.result_counts)
        dtype, width = rows[0].dtype, rows[0].shape[1]
        like, label = _form_of_sums(width, dtype, bool(wide), weights is not None)
        factors = None if weights is None else arguments.read_factors(weights, rows)
        is_short = short.is_short(size, routed.most, row_bytes := width * like.itemsize)
        if factors or handle.groupings[0] or like.dtype != dtype:
            terms = self._empty_rows(handle.row_counts, like)
            for index, (term, own) in enumerate(zip(terms, rows, strict=True)):
                contribute(term, own, factors[index] if factors else None, handle.groupings[index])

        outcome.handle, is_float = handle, dtype.kind not in "iu"  # integers agree in any order
        is_ordered = is_float and bool(reproducible)
        teams = sum_order(is_ordered and reproducible) or (self._everyone,)
        if is_by_teams := len(teams) > 1:
            label += ", by teams"
        top_k = routed.targets[0].shape[1]  # so many spare rows follow the terms, for teams' sums
        if is_short and routed.places is not None:
            datas, outs = [], []
            for own, places in zip(terms, routed.places, strict=True):
                datas.append(np.zeros((size * routed.most, width), like.dtype))
                datas[-1][places] = own  # each term is where its token was in the dispatch
                outs.append(np.empty((size * routed.most + top_k, width), like.dtype))
            starts = repeat(self._numbers * routed.most)
            outcome.make = partial(self._summed, handle, outs, dtype, teams, starts, True)
            label = "reproducible " * is_ordered + f"combine of {label}"
            label = _short_label(label, self._age(handle), purpose)
            outs = [out[: size * routed.most] for out in outs]
            return Request(Compiler.return_rows, outs, datas, (label,))
        # On their own hosts, teams are added by the agents in that very way.
        is_by_host = is_by_teams and not is_short and teams == self._by_host
        if (is_ordered and not is_by_host) or (is_short and is_float):
            expected = np.array([*map(self._router.wants, routed.targets)], np.int64)
            counts = expected.sum(axis=1).tolist()
            outs = self._lease_rows([each + top_k for each in counts], like)
            firsts = expected.cumsum(axis=1) - expected
            finish = partial(self._summed, handle, outs, dtype, teams, firsts, False)
            ending = _ending(outcome, handle, f"reproducible combine of {label}", purpose, finish)
            back = TermStep(np.array(routed.sources) * width, expected * width, *ending)
            outs = [out[:-top_k] for out in outs]
            return Request(Compiler.return_terms, outs, terms, (back,))
        outs = self._lease_rows(handle.token_counts, like)
        ending = _ending(outcome, handle, label, purpose, partial(_rounded, handle, outs, dtype))
        step = _token_step(
            handle, "combine", row_bytes, [ABSENT] * count, *ending, BY_HOST * is_by_host
        )
        return Request(Compiler.move_tokens, outs, terms, (step,))

    def _summed(
        self,
        handle: Handle,
        outs: Arrays,
        dtype: np.dtype,
        teams: Teams,
        starts: Iterable[np.ndarray],
        is_spread: bool,
    ) -> Any:
        sums = self._empty_rows(handle.token_counts, outs[0])
        parts = zip(sums, outs, handle.routed.targets, self._ranks, starts, strict=False)
        for out, terms, targets, rank, own in parts:
            add_terms(out, terms, targets, turns_of(teams, rank), own.copy(), is_spread)
        return _rounded(handle, sums, dtype)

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

    def _empty_rows(self, counts: Sequence[int], like: np.ndarray) -> Arrays:
        """Ordinary arrays, if they are small."""
        return [self._leases.empty((count, like.shape[1]), like.dtype) for count in counts]

    def _lease_rows(self, counts: Sequence[int], like: np.ndarray) -> Arrays:
        flats = self._leases.take([count * like.shape[1] * like.itemsize for count in counts])
        return [as_rows(flat, count, like) for flat, count in zip(flats, counts, strict=True)]


def _ending(
    outcome: Outcome, handle: Handle, label: str, purpose: str, finish: Callable[[], Any]
) -> tuple[str, Callable[[], None]]:
    """The last step's label, and what makes the result once the rows are held, as hosts commit."""
    made = outcome.made
    label += f"{ROUTED_AT}{handle.step}{purpose and ', '}{purpose}"
    return label, lambda: made.append(finish())


def _short_label(label: str, age: int, purpose: str) -> str:
    return f"{label}, routed {age} dispatches ago{purpose and ', '}{purpose}"


@lru_cache(256)
def _form(
    rows: Kind, weights: Kind, scales: Kind, ids: Kind, id_type: np.dtype
) -> tuple[Packing, str]:
    packing = Packing(rows, weights, scales, (ids[0], id_type))
    _check_row(packing.whole_bytes)
    parts = {"rows": rows, "weights": weights, "scales": scales}.items()
    words = (f"{name} of {width} {dtype_name(dtype)}" for name, (width, dtype) in parts if width)
    return packing, _abridge(", ".join(words))


@lru_cache(256)
def _form_of_sums(
    width: int, dtype: np.dtype, wide: bool, weighted: bool
) -> tuple[np.ndarray, str]:
    """No rows, of the kind that travels, and a label."""
    check_reduction(dtype, "sum")
    like = np.empty((0, width), sum_type(dtype) if wide else dtype)
    _check_row(width * like.itemsize)
    manner = "wide " * (like.dtype != dtype) + "weighted " * weighted
    return like, f"{manner}rows of {width} {dtype_name(dtype)}"


def _count(ids: np.ndarray, experts: int) -> np.ndarray:
    return np.bincount(ids.ravel().astype(int) + 1, minlength=experts + 1)[1:]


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


def _received(
    handle: Handle,
    packing: Packing,
    outs: Arrays,
    places: Sequence[np.ndarray | int],
    id_type: np.dtype | None,
    layer: Layer,
) -> tuple[Any, Any, Any, Handle]:
    """Ids have come with the rows if they have a type."""
    parts: list[list[Any]] = []
    top_k = handle.routed.targets[0].shape[1]
    if id_type is not None:
        handle.ids = [np.empty((count, top_k), id_type) for count in handle.row_counts]
    for out, where, ids, rank in zip(outs, places, handle.ids, handle.ranks, strict=True):
        new = ABSENT if id_type is None else ids
        parts.append([*packing.unpack(out, where, new, handle.placement.ranks, rank), ids.copy()])
    for part, by in zip(parts, handle.groupings, strict=True):
        rows, weights, scales, ids = part
        part[0] = layer.take("rows", rows, by)
        part[1] = (by.pick(weights, 0) if by else weights) if weights.shape[1] else None
        part[2] = layer.take("scales", scales, by) if scales.shape[1] else None
        part[3] = by.pick(ids, -1) if by else ids
    if handle.in_lists:
        parts = [[None if each[0] is None else [*each] for each in zip(*parts, strict=True)]]
    rows, weights, scales, ids = parts[0]
    return rows if scales is None else (rows, scales), ids, weights, handle


def _check_row(row_bytes: int) -> None:
    if row_bytes > MAX_ROW_BYTES:
        raise InputError(f"a row takes {row_bytes:,} bytes, and the limit is {MAX_ROW_BYTES:,}")


def _abridge(label: str) -> str:
    if len(label) <= MAX_LABEL:
        return label
    return f"{label[: MAX_LABEL - 20]}... (hash {zlib.crc32(label.encode()):08x})"
