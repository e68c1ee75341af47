"""A dispatch or a combine on tensors, with no gradients, that blocks or returns at once."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

from timeweave.client.buffers.leases import LEAST_SHARED_BYTES
from timeweave.client.experts.arguments import read_placement
from timeweave.client.experts.calls import Layer, Outcome, Steps, TokenCalls
from timeweave.client.experts.handle import Handle
from timeweave.client.experts.rows import Grouping
from timeweave.client.experts.starting import STEPS_IN_FLIGHT, PendingTokens
from timeweave.client.group import Group
from timeweave.client.torch.backend import host_sums, shared, terms
from timeweave.client.torch.backend.collectives import Collectives, Part
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.backend.tensors import view
from timeweave.client.torch.ordering.operands import Tensors
from timeweave.client.torch.ordering.work import Work
from timeweave.errors import InputError

_ASYNC = dist.BarrierOptions()
_ASYNC.asyncOp = True


class Received(NamedTuple):
    rows: Tensor
    scales: Tensor | None
    ids: Tensor
    weights: Tensor | None
    handle: Handle


@dataclass(frozen=True)
class Routing:
    """What a dispatch needs if it has no handle."""

    ids: Tensor
    num_experts: int
    placement: Sequence[int] | None = None
    by_expert: bool = False
    alignment: int = 1
    flags: int = 0
    in_rank_order: bool = False  # even without deterministic algorithms


@dataclass(frozen=True)
class Call:
    """It has read PyTorch's settings, and may now run on any thread."""

    method: Callable[..., Steps]
    datas: list[Tensor]
    arguments: Callable[[Tensors], tuple[Any, ...]]  # of `method`, given tensors like `datas`
    finish: Callable[[Any], Any]  # makes tensors of its result
    outs: Sequence[Tensor] = ()  # those that were made beforehand


def runner_of(group: Any) -> Runner:
    if (runner := getattr(group, "_runner", None)) is None:
        raise InputError("dispatch needs a process group whose backend is timeweave")
    return runner


def check_tensors(**tensors: object) -> None:
    for name, value in tensors.items():
        if not isinstance(value, Tensor):
            raise InputError(f"{name} must be a tensor, not {type(value).__name__}")


def given(**tensors: Any) -> dict[str, Any]:
    return {name: each for name, each in tensors.items() if each is not None}


def plain(tensor: Tensor) -> Tensor:
    """One whose memory has its values: no functional collective's wrapper, and no lazy view."""
    return getattr(tensor, "elem", tensor).resolve_conj().resolve_neg()


def fixed(tensor: Tensor) -> Tensor:
    """An alias for a call to use later, when the program may have pointed its own elsewhere."""
    return getattr(tensor, "elem", tensor).data


def by_choice(handle: Handle, weights: Tensor) -> Tensor:
    """Rows by expert have one weight each. To be summed, each goes in the column of its choice."""
    if not (handle.by_expert and (grouping := handle.groupings[0])):
        return weights
    choices, top_k = torch.from_numpy(grouping.choice)[:, None], handle.ids[0].shape[1]
    return weights.new_zeros(len(weights), top_k).scatter_(1, choices, weights[:, None])


def dispatching(
    runner: Runner,
    route: Routing | Handle,
    x: Tensor,
    weights: Tensor | None = None,
    scales: Tensor | None = None,
    purpose: str = "",
    into: Mapping[str, Tensor] = {},
    on_counts: Callable[[int, np.ndarray], object] | None = None,
) -> Call:
    """It gives a `Received`. `into` has tensors for any of its fields; the others are new.

    `on_counts` gets the rank's rows and each expert's tokens early, and may still add to `into`.
    """
    routing, handle = (route, None) if isinstance(route, Routing) else (None, route)
    tensors = given(rows=x, ids=routing and routing.ids, weights=weights, scales=scales)
    dtypes = {name: each.dtype for name, each in tensors.items()}

    def take(name: str, rows: np.ndarray, by: Grouping | None = None) -> Tensor:
        return _copied(rows, dtypes[name], by, into.get(name))

    layer = Layer(take, purpose=purpose)
    if routing:
        # Experts sum their gradients over rows, so the rows' order is part of the result.
        is_ordered = routing.in_rank_order or torch.are_deterministic_algorithms_enabled()
        order = runner.calls.rank_order if is_ordered and not runner.calls.is_in_order else ()
        layer = Layer(take, routing.flags, purpose, order, routing.alignment, on_counts)

    def arguments(datas: Tensors) -> tuple[Any, ...]:
        own, places = dict(zip(dtypes, map(_rows, datas), strict=True)).get, None
        if routing:  # the group numbers its ranks host by host, which PyTorch need not
            table = read_placement(routing.num_experts, routing.placement, runner.group.size)
            places = np.argsort(runner.calls.ranks)[table.ranks[:-1]]
        options = None, places, own("scales"), bool(routing and routing.by_expert), handle, layer
        return own("rows"), own("ids"), own("weights"), *options

    def finish(result: tuple[Any, Any, Any, Handle]) -> Received:
        rows, ids, row_weights, handle = result
        rows, scales = rows if isinstance(rows, tuple) else (rows, None)
        row_weights = None if row_weights is None else take("weights", row_weights)
        row_ids = _copied(ids, torch.from_numpy(ids).dtype, None, into.get("ids"))
        return Received(rows, scales, row_ids, row_weights, handle)

    return Call(TokenCalls.dispatch, list(tensors.values()), arguments, finish, [*into.values()])


def combining(
    runner: Runner,
    handle: Handle,
    results: Tensor,
    weights: Tensor | None = None,
    wide: bool = False,
    purpose: str = "",
    into: Tensor | None = None,
) -> Call:
    """It gives the sums."""
    if is_ordered := terms.must_be_ordered([results]):
        purpose = ", ".join(filter(None, (purpose, terms.DETERMINISTIC)))
    order = is_ordered and runner.calls.order_of(host_sums.teams_of(runner.global_ranks))

    def arguments(datas: Tensors) -> tuple[Any, ...]:
        factors = view(datas[1]) if datas[1:] else None
        return _rows(datas[0]), handle, factors, wide, order, purpose

    datas = [results] if weights is None else [results, weights]
    into = None if into is None else fixed(into)
    finish = partial(_copied, dtype=results.dtype, by=None, out=into)
    return Call(TokenCalls.combine, datas, arguments, finish, [] if into is None else [into])


class Poll:
    """Whether any rank says yes. It takes a small step, ahead of a call."""

    def __init__(self, says_yes: bool) -> None:
        self._own, self._any = np.array([says_yes], np.uint8), np.ones(1, np.uint8)

    def start(self, group: Group) -> Any:
        return group.start.all_reduce(self._any, self._own, "max")

    @property
    def is_denied(self) -> bool:
        """Once the call has ended."""
        return not self._any[0]


def run(runner: Runner, call: Call, poll: Poll | None = None) -> Any:
    def make(group: Group) -> Any:
        asking = poll and poll.start(group)
        datas = list(map(plain, call.datas))
        result = group._tokens.call(call.method, *call.arguments(datas))
        if asking:
            asking.wait()
        return call.finish(result)

    return runner.call_directly(call.method.__name__, call.datas, make)


class Started:
    """Calls of one kind, in flight as one of the process group's collectives."""

    def __init__(self, runner: Runner, calls: Sequence[Call], poll: Poll | None = None) -> None:
        results: list[Any] = [None] * len(calls)

        def deliver(index: int, pending: PendingTokens) -> None:
            results[index] = calls[index].finish(pending.wait())

        def start(_: Collectives, outs: Tensors, datas: Tensors) -> Iterator[Part]:
            if poll:
                yield Part(poll.start(runner.group))
            rest = iter(datas)
            for index, call in enumerate(calls):
                arguments = call.arguments([next(rest) for _ in call.datas])
                pending = runner.group.start.launch(call.method, arguments, Outcome(in_flight=True))
                yield Part(pending.last, partial(deliver, index, pending), STEPS_IN_FLIGHT)

        name, self._results = calls[0].method.__name__, results
        outs = [tensor for call in calls for tensor in call.outs]
        datas = [tensor for call in calls for tensor in call.datas]
        self.work: Work = runner.collective(name, outs, datas, _ASYNC, start, name)

    def wait(self) -> list[Any]:
        """Each call's result. Raises CollectiveError."""
        self.work.wait()
        return self._results


def _rows(tensor: Tensor) -> np.ndarray:
    """A row of complex numbers is twice as many real ones."""
    array = view(tensor)
    if tensor.is_complex():
        return array.reshape(*tensor.shape[:-1], 2 * tensor.shape[-1])
    return array


def _copied(
    rows: np.ndarray, dtype: torch.dtype, by: Grouping | None, out: Tensor | None
) -> Tensor:
    """It groups the rows as it goes. Large ones that need nothing stay where the agent put them."""
    if out is None:
        widths = [width * rows.itemsize // dtype.itemsize for width in rows.shape[1:]]
        count = len(rows if by is None else by.row)
        if by is None and rows.nbytes >= LEAST_SHARED_BYTES and rows.flags.c_contiguous:
            return shared.adopt(rows, (count, *widths), dtype)
        out = shared.empty((count, *widths), dtype)
    source, target = _as_integers(rows), _as_integers(_rows(out))  # so that autograd sees no write
    if by is None:
        target.copy_(source)
    else:
        torch.index_select(source, 0, torch.from_numpy(by.row), out=target)
        if by.padding is not None:
            target.index_fill_(0, torch.from_numpy(by.padding), 0)
    return out


def _as_integers(array: np.ndarray) -> Tensor:
    """PyTorch takes neither bfloat16 nor 8-bit floats from numpy."""
    return torch.from_numpy(array.view(f"i{array.itemsize}"))
