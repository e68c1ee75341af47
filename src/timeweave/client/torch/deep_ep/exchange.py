"""The dispatch and the combine of both of DeepEP's buffers, in DeepEP's terms.

There, an expert's id on the rank that has it counts from 0, and a row's weights for other ranks'
experts are 0. A call that goes on in the background returns its tensors at once, and fills them
later. So such a dispatch first exchanges counts, unless it is deferred.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import replace
from enum import Enum
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from timeweave.client.experts.arguments import read_alignment, read_ids, read_placement
from timeweave.client.experts.handle import Handle
from timeweave.client.torch.deep_ep.events import EventHandle, EventOverlap
from timeweave.client.torch.experts import sending
from timeweave.client.torch.experts.sending import Call, Received, Routing, Started, check_tensors
from timeweave.client.torch.order import wait_until_written
from timeweave.client.torch.runner import Runner
from timeweave.client.torch.tensors import view
from timeweave.errors import InputError
from timeweave.protocol.sums import StandardFloats


class Mode(Enum):
    BLOCKING = "it returns its results"
    BACKGROUND = "it returns tensors that hold its results once its event has passed"
    DEFERRED = "it returns at once, and its event gives the results"


class EPHandle:
    """One dispatch's routing. It serves any number of combines and further dispatches."""

    num_recv_tokens: int  # a token that chose several of this rank's experts counts once
    num_unaligned_recv_tokens_per_expert: Tensor

    def __init__(self, routing: Routing, alignment: int) -> None:
        self.topk_idx, self.num_experts = routing.ids, routing.num_experts
        self.do_expand, self.expert_alignment = routing.by_expert, alignment
        self.num_sms = self.num_max_tokens_per_rank = 0  # as the dispatch was given them
        self._route: Handle | None = None
        self._event = EventHandle()

    @property
    def num_recv_tokens_per_expert_list(self) -> list[int]:
        """Each is rounded up to a multiple of `expert_alignment`."""
        return self._aligned_counts().tolist()

    @property
    def psum_num_recv_tokens_per_expert(self) -> Tensor:
        """Where each expert's rows end. If they are expanded, that is before their padding."""
        ends = (aligned := self._aligned_counts()).cumsum(0, dtype=torch.int32)
        return (
            ends - aligned + self.num_unaligned_recv_tokens_per_expert if self.do_expand else ends
        )

    @property
    def num_expanded_tokens(self) -> int:
        return int(self._aligned_counts().sum())

    def _aligned_counts(self) -> Tensor:
        counts = self.num_unaligned_recv_tokens_per_expert
        return counts + -counts % self.expert_alignment

    def _note_counts(self, tokens: int, by_expert: Sequence[int]) -> None:
        counts = torch.tensor(by_expert, dtype=torch.int32, device="cpu")
        self.num_recv_tokens, self.num_unaligned_recv_tokens_per_expert = tokens, counts


def count_tokens(topk_idx: Tensor, num_experts: int, size: int) -> tuple[Tensor, Tensor]:
    """How many tokens chose each expert, and whether each token goes to each rank."""
    check_tensors(topk_idx=topk_idx)
    wait_until_written(topk_idx)
    table = read_placement(num_experts, None, size)
    read_ids(view(topk_idx), [len(topk_idx)], table.count)
    ids = topk_idx.long()
    in_rank = ids.new_zeros(len(ids), size + 1, dtype=torch.bool)
    in_rank.scatter_(1, (ids // (table.count // size)) % (size + 1), True)  # -1 finds the last
    return ids[ids >= 0].bincount(minlength=table.count).int(), in_rank[:, :size].contiguous()


def new_routing(
    runner: Runner, topk_idx: Any, num_experts: Any, alignment: Any, do_expand: bool
) -> tuple[Routing, EPHandle]:
    check_tensors(topk_idx=topk_idx)
    count = read_placement(num_experts, None, runner.group.size).count
    alignment = read_alignment(alignment)
    padding = alignment if do_expand else 1
    routing = Routing(topk_idx, count, None, bool(do_expand), padding, in_rank_order=True)
    return routing, EPHandle(routing, alignment)


def dispatch(
    group: dist.ProcessGroup,
    handle: EPHandle,
    routing: Routing | None,
    x: Any,
    weights: Tensor | None,
    mode: Mode,
) -> tuple[Callable[[], tuple[Any, Tensor | None, Tensor | None]], EventOverlap]:
    """With no `routing`, it follows the handle's. Returns what gives the rows, ids and weights."""
    runner = sending.runner_of(group)
    route = routing or _route_of(handle)
    x, scales = x if isinstance(x, tuple) else (x, None)
    given = {"rows": x, "weights": weights, "scales": scales}
    check_tensors(x=x, **sending.given(topk_weights=weights, scales=scales))
    into: dict[str, Tensor] = {}
    if mode is Mode.BACKGROUND:
        if routing:
            _exchange_counts(group, handle)
        into = _allocate(handle, sending.given(**given, ids=handle.topk_idx))
    call = sending.dispatching(runner, route, x, weights, scales, into=into)

    def finish(result: Any) -> dict[str, Tensor]:
        got: Received = call.finish(result)
        handle._route = got.handle
        if routing and not into:
            handle._note_counts(got.handle.row_counts[0], got.handle.expert_counts)
        ids = view(got.ids)
        if got.weights is not None:
            view(got.weights)[ids < 0] = 0
        ids[ids >= 0] -= runner.rank * handle.num_experts // runner.group.size
        return sending.given(rows=got.rows, scales=got.scales, ids=got.ids, weights=got.weights)

    results, event = _make(runner, [replace(call, finish=finish)], mode)
    if routing and event.event:
        handle._event = event.event

    def outputs() -> tuple[Any, Tensor | None, Tensor | None]:
        got = into or results()[0]
        rows = got["rows"] if scales is None else (got["rows"], got["scales"])
        return rows, None if handle.do_expand else got["ids"], got.get("weights")

    return outputs, event


def combine(
    runner: Runner, handle: EPHandle, x: Tensor, weights: Tensor | None, bias: Any, mode: Mode
) -> tuple[tuple[Tensor, Tensor | None], EventOverlap]:
    """The sums of the rows, with any bias, and those of the weights. Nothing is multiplied."""
    route = _route_of(handle)
    check_tensors(x=x, **sending.given(topk_weights=weights))
    sums, weight_sums = x.new_empty(route.token_counts[0], *x.shape[1:]), None
    terms = [each for each in (bias if isinstance(bias, tuple) else [bias]) if each is not None]
    for term in terms:
        check_tensors(bias=term)
        if (term.shape, term.dtype) != (sums.shape, sums.dtype):
            raise InputError(f"a bias must be {list(sums.shape)} of {sums.dtype}, like the sums")
    calls = [_adding(sending.combining(runner, route, x, into=sums), terms)]
    if weights is not None:
        if handle.do_expand:  # then they are read here, and not in the call's turn
            wait_until_written(weights)
        weights = sending.by_choice(route, weights)
        weight_sums = weights.new_empty(len(sums), *weights.shape[1:])
        calls.append(sending.combining(runner, route, weights, purpose="weights", into=weight_sums))
    return (sums, weight_sums), _make(runner, calls, mode)[1]


def _route_of(handle: Any) -> Handle:
    """A program may pass a handle on before it has waited for the dispatch."""
    if not isinstance(handle, EPHandle):
        raise InputError(f"handle is a {type(handle).__name__}, not what dispatch returned")
    handle._event.current_stream_wait()
    assert handle._route
    return handle._route


def _exchange_counts(group: dist.ProcessGroup, handle: EPHandle) -> None:
    by_expert, in_rank = count_tokens(handle.topk_idx, handle.num_experts, group.size())
    sent = torch.column_stack([in_rank.sum(dim=0), by_expert.view(group.size(), -1)])
    dist.all_to_all_single(received := torch.empty_like(sent), sent, group=group)
    tokens, *counts = received.sum(dim=0).tolist()
    handle._note_counts(tokens, counts)


def _allocate(handle: EPHandle, inputs: dict[str, Tensor]) -> dict[str, Tensor]:
    """An output for each input of a dispatch."""
    count = handle.num_expanded_tokens if handle.do_expand else handle.num_recv_tokens
    outputs = {}
    for name, like in inputs.items():
        width = () if handle.do_expand and name in ("ids", "weights") else like.shape[1:]
        dtype = torch.int64 if name == "ids" and not like.is_signed() else like.dtype
        outputs[name] = torch.empty(count, *width, dtype=dtype, device="cpu")
    return outputs


def _make(runner: Runner, calls: list[Call], mode: Mode) -> tuple[Callable[[], Any], EventOverlap]:
    if mode is Mode.BLOCKING:
        results = [sending.run(runner, call) for call in calls]
        return lambda: results, EventOverlap()
    started = Started(runner, calls)
    return started.wait, EventOverlap(EventHandle(started.work))


def _adding(call: Call, terms: list[Tensor]) -> Call:
    """The terms are among its inputs, so that it waits for any call that writes them."""

    def finish(result: Any) -> None:
        sums = view(call.finish(result))
        with StandardFloats():
            for term in terms:
                sums += view(getattr(term, "elem", term))  # of a functional collective

    def arguments(datas: Sequence[Tensor]) -> tuple[Any, ...]:
        return call.arguments(datas[: len(call.datas)])

    return replace(call, datas=call.datas + terms, arguments=arguments, finish=finish)
