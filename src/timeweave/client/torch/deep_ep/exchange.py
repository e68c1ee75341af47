"""The handle and the dispatch of both of DeepEP's buffers, in DeepEP's terms.

There, an expert's id on the rank that has it counts from 0, and a row's weights for other ranks'
experts are 0. A call that goes on in the background returns its tensors at once, and fills them
later. So such a dispatch waits for the counts in its routing, unless it is deferred.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import replace
from enum import Enum
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

from timeweave.client.experts.arguments import read_alignment, read_ids, read_placement
from timeweave.client.experts.handle import Handle
from timeweave.client.session.bell import Bell
from timeweave.client.torch.backend import shared
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.backend.tensors import view
from timeweave.client.torch.deep_ep.events import EventHandle, EventOverlap
from timeweave.client.torch.deep_ep.unbuilt import without
from timeweave.client.torch.experts import sending
from timeweave.client.torch.experts.sending import Call, Received, Routing, Started, check_tensors
from timeweave.client.torch.ordering.order import add_outputs, wait_until_written
from timeweave.errors import InputError


class Mode(Enum):
    BLOCKING = "it returns its results"
    BACKGROUND = "it returns tensors that hold its results once its event has passed"
    DEFERRED = "it returns at once, and its event gives the results"


@without(
    """psum_num_recv_tokens_per_scaleup_rank recv_src_metadata dst_buffer_slot_idx
    token_metadata_at_forward channel_linked_list deterministic_sort"""
)
class EPHandle:
    """One dispatch's routing. It serves any number of combines and further dispatches."""

    num_recv_tokens: int  # a token that chose several of this rank's experts counts once
    num_unaligned_recv_tokens_per_expert: Tensor
    _is_foreign: Tensor  # for each received id: whether it names no expert of this rank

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

    def _note_counts(self, tokens: int, by_expert: np.ndarray) -> None:
        counts = torch.tensor(by_expert, dtype=torch.int32, device="cpu")
        self.num_recv_tokens, self.num_unaligned_recv_tokens_per_expert = tokens, counts


def values_of(tensor: Tensor) -> Tensor:
    """For reading outside any call."""
    wait_until_written(tensor)
    return sending.plain(tensor)


def count_tokens(topk_idx: Tensor, num_experts: int, size: int) -> tuple[Tensor, Tensor]:
    """How many tokens chose each expert, and whether each token goes to each rank."""
    check_tensors(topk_idx=topk_idx)
    topk_idx = values_of(topk_idx)
    table = read_placement(num_experts, None, size)
    read_ids(view(topk_idx), [len(topk_idx)], table)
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
    route = routing or route_of(handle)
    x, scales = x if isinstance(x, tuple) else (x, None)
    given = {"rows": x, "weights": weights, "scales": scales}
    check_tensors(x=x, **sending.given(topk_weights=weights, scales=scales))
    into: dict[str, Tensor] = {}  # aliases of the tensors in `early`
    early: dict[str, Tensor] = {}
    likes, counted = sending.given(**given, ids=handle.topk_idx), Bell()
    first = runner.rank * handle.num_experts // runner.group.size

    def allocate() -> None:
        made = _allocate(handle, likes)
        into.update({name: each.data for name, each in made.items()})
        early.update(made)

    def on_counts(rows: int, by_expert: np.ndarray) -> None:
        """A restart of an agent may repeat this."""
        if not early:
            handle._note_counts(rows, by_expert[first:][: handle.num_experts // runner.group.size])
            allocate()
            counted.ring()

    if mode is Mode.BACKGROUND and not routing:
        allocate()
    asks = mode is Mode.BACKGROUND and routing is not None
    call = sending.dispatching(
        runner, route, x, weights, scales, "", into, on_counts if asks else None
    )
    chosen = routing and sending.fixed(routing.ids)

    def finish(result: Any) -> dict[str, Tensor]:
        got: Received = call.finish(result)
        handle._route = got.handle
        if routing and not into:
            handle._note_counts(got.handle.row_counts[0], got.handle.expert_counts)
        ids = view(got.ids)
        if chosen is not None:
            handle.topk_idx = sending.plain(chosen).clone()
            handle._is_foreign = torch.from_numpy(ids < 0)
        if got.weights is not None:
            view(got.weights)[ids < 0] = 0
        ids[ids >= 0] -= first
        return sending.given(rows=got.rows, scales=got.scales, ids=got.ids, weights=got.weights)

    results, event = make(runner, [replace(call, finish=finish)], mode)
    if routing and event.event:
        handle._event = event.event
        if asks and (work := event.event._work):
            work.wait_until(counted, lambda: early)
            add_outputs(work, list(into.values()))

    def outputs() -> tuple[Any, Tensor | None, Tensor | None]:
        got = early or results()[0]
        rows = got["rows"] if scales is None else (got["rows"], got["scales"])
        return rows, None if handle.do_expand else got["ids"], got.get("weights")

    return outputs, event


def route_of(handle: Any) -> Handle:
    """A program may pass a handle on before it has waited for the dispatch."""
    if not isinstance(handle, EPHandle):
        raise InputError(f"handle is a {type(handle).__name__}, not what dispatch returned")
    handle._event.current_stream_wait()
    assert handle._route
    return handle._route


def _allocate(handle: EPHandle, inputs: dict[str, Tensor]) -> dict[str, Tensor]:
    """An output for each input of a dispatch."""
    count = handle.num_expanded_tokens if handle.do_expand else handle.num_recv_tokens
    outputs = {}
    for name, like in inputs.items():
        width = () if handle.do_expand and name in ("ids", "weights") else like.shape[1:]
        dtype = torch.int64 if name == "ids" and not like.is_signed() else like.dtype
        outputs[name] = shared.empty((count, *width), dtype)
    return outputs


def make(runner: Runner, calls: list[Call], mode: Mode) -> tuple[Callable[[], Any], EventOverlap]:
    if mode is Mode.BLOCKING:
        results = [sending.run(runner, call) for call in calls]
        return lambda: results, EventOverlap()
    started = Started(runner, calls)
    return started.wait, EventOverlap(EventHandle(started.work))
