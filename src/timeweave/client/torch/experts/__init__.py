"""`dispatch` and `combine` on tensors, with gradients. Each is the other's backward pass."""

from __future__ import annotations

from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

from timeweave.client.experts.arguments import read_alignment, read_placement
from timeweave.client.torch.experts import in_flight, operators, patches
from timeweave.client.torch.experts.gradients import ANCHOR, RECORDING, flags_for
from timeweave.client.torch.experts.in_flight import TokenWork
from timeweave.client.torch.experts.keys import Route, find, link_of
from timeweave.client.torch.experts.ordering import kept
from timeweave.client.torch.experts.sending import Routing, check_tensors, given, runner_of
from timeweave.client.torch.experts.tracing import (
    eager_form,
    hides_values,
    is_graph_input,
    is_traced,
    leaves_graph,
    must_ask,
)
from timeweave.errors import InputError

patches.install()

__all__ = ["Route", "TokenDispatcher", "TokenWork", "combine", "dispatch"]


def dispatch(
    x: Tensor,
    expert_ids: Tensor | None = None,
    weights: Tensor | None = None,
    *,
    num_experts: int | None = None,
    placement: Any = None,
    by_expert: bool = False,
    expert_alignment: int = 1,
    scales: Tensor | None = None,
    handle: Route | None = None,
    group: dist.ProcessGroup | None = None,
    async_op: bool = False,
) -> Any:
    """As `Group.dispatch`, with a Route for a handle. Gradients reach `x` and `weights`.

    Returns rows, ids, weights and the Route, or with `async_op` a TokenWork that gives them.
    """
    where = num_experts, placement, by_expert, group, expert_alignment
    if async_op or weights is None or scales is not None or handle is not None:
        work = _start_dispatch(x, expert_ids, weights, scales, handle, *where)
        return work if async_op else work.wait()
    rows, ids, row_weights, *route = _dispatch(x, expert_ids, weights, *where)
    return rows, ids, row_weights, Route(*route)


def combine(
    results: Tensor,
    route: Route,
    weights: Tensor | None = None,
    wide: bool = False,
    async_op: bool = False,
) -> Any:
    """As `Group.combine`. Gradients reach `results` and `weights`.

    Returns the sums, or with `async_op` a TokenWork that gives them.
    """
    if async_op:
        return _start_combine(results, route, weights, wide)
    return _combine(results, route, weights, wide)


class TokenDispatcher(torch.nn.Module):  # type: ignore[misc]
    """In the shape of torchtitan's token dispatchers: rows go by expert, and return weighted."""

    def __init__(
        self, num_experts: int, group: dist.ProcessGroup | None = None, placement: Any = None
    ) -> None:
        super().__init__()
        self.num_experts, self.group = num_experts, group
        self.placement = None if placement is None else np.asarray(placement).tolist()

    def init_buffer(self) -> None:
        """Nothing is reserved beforehand: a call takes any number of tokens."""

    def dispatch(
        self, x: Tensor, scores: Tensor, expert_ids: Tensor, routing_map: Tensor | None = None
    ) -> tuple[Tensor, Tensor, tuple[Route, Tensor]]:
        """This rank's rows, how many are for each of its experts, and what `combine` needs."""
        where = self.num_experts, self.placement, True, self.group
        outputs = _dispatch(x, expert_ids, scores, *where)
        rows, _, row_scores, counts, key, link = outputs
        return rows, counts, (Route(counts, key, link), row_scores)

    def combine(
        self, results: Tensor, metadata: tuple[Route, Tensor], x: Tensor | None = None
    ) -> Tensor:
        return combine(results, *metadata)


def _dispatch(
    x: Tensor,
    ids: Tensor,
    weights: Tensor,
    num_experts: Any,
    placement: Any,
    by_expert: bool,
    group: dist.ProcessGroup | None,
    alignment: Any = 1,
) -> tuple[Tensor, ...]:
    """An operator refuses arguments of a wrong type before it runs, and so tells no other rank."""
    group = dist.group.WORLD if group is None else group
    if eager := not is_traced():
        with runner_of(group).refusing():
            check_tensors(x=x, expert_ids=ids, weights=weights)
            layout = _read_layout(num_experts, placement, by_expert, alignment, group.size())
        num_experts, placement, by_expert, alignment = layout
    elif alignment != 1 and not (by_expert and alignment > 1):
        raise InputError("expert_alignment must be positive, and needs by_expert=True")
    if leaves_graph(asks := must_ask(x, weights)) or hides_values(num_experts, placement):
        return _eager_dispatch(x, ids, weights, num_experts, placement, by_expert, group, alignment)
    count = len(placement) if num_experts is None else num_experts
    own = count // group.size() if placement is None else list(placement).count(group.rank())
    joins = eager and asks
    options = count, own, placement, bool(by_expert), alignment, 0, group.group_name, None
    rows, row_ids, row_weights, *route = kept(
        operators.dispatch(x, ids, weights, ANCHOR if joins else None, *options)
    )
    if joins and find(route[1]).handle.flags == RECORDING:
        rows, row_weights = rows.detach(), row_weights.detach()
    return rows, row_ids, row_weights, *route


def _combine(results: Tensor, route: Route, weights: Tensor | None, wide: bool) -> Tensor:
    eager, link = not is_traced(), route.link
    if eager:
        link = link_of(route)
        with find(route.key).runner.refusing():
            check_tensors(results=results, **given(weights=weights))
    if leaves_graph(asks := must_ask(results, weights)):
        return _eager_combine(results, route, weights, wide)
    # Between two graphs a rank may have left its experts out. A graph cannot wait to hear whether
    # others train, so there all ranks suppose so.
    if asks and not link.requires_grad and (eager or is_graph_input(route.key)):
        link = link + ANCHOR
    sums, ticket = kept(
        operators.combine(results, weights, route.key, link, bool(wide), False, None)
    )
    return sums.detach() if eager and operators.step_of(ticket) < 0 else sums


_eager_dispatch, _eager_combine = eager_form(_dispatch), eager_form(_combine)


@eager_form
def _start_dispatch(
    x: Tensor,
    ids: Any,
    weights: Tensor | None,
    scales: Tensor | None,
    handle: Route | None,
    num_experts: Any,
    placement: Any,
    by_expert: bool,
    group: dist.ProcessGroup | None,
    alignment: Any,
) -> TokenWork[Any]:
    route: Routing | Route
    if isinstance(handle, Route):
        runner = find(handle.key).runner
    else:
        runner = runner_of(dist.group.WORLD if group is None else group)
    with runner.refusing():
        check_tensors(x=x, **given(weights=weights, scales=scales))
        if scales is not None and scales.requires_grad and torch.is_grad_enabled():
            raise InputError("no gradient reaches scales: detach them")
        if handle is None:
            check_tensors(expert_ids=ids)
            where = _read_layout(num_experts, placement, by_expert, alignment, runner.group.size)
            flags = flags_for(x, weights) if torch.is_grad_enabled() else 0
            route = Routing(ids, *where, flags)
        else:
            _check_handle(route := handle, ids, num_experts, placement, by_expert, alignment)
        return in_flight.dispatch(runner, route, x, weights, scales)


@eager_form
def _start_combine(
    results: Tensor, route: Route, weights: Tensor | None, wide: bool
) -> TokenWork[Tensor]:
    with find(route.key).runner.refusing():
        check_tensors(results=results, **given(weights=weights))
        return in_flight.combine(results, route, weights, bool(wide))


def _read_layout(
    num_experts: Any, placement: Any, by_expert: bool, alignment: Any, size: int
) -> tuple[int, list[int] | None, bool, int]:
    table = read_placement(num_experts, placement, size)
    if (alignment := read_alignment(alignment)) > 1 and not by_expert:
        raise InputError("expert_alignment pads each expert's rows, so it needs by_expert=True")
    ranks = None if placement is None else table.ranks[:-1].tolist()
    return table.count, ranks, bool(by_expert), alignment


def _check_handle(
    route: Any, ids: Any, num_experts: Any, placement: Any, by_expert: bool, alignment: Any
) -> None:
    if not isinstance(route, Route):
        raise InputError(f"handle is a {type(route).__name__}, not the route of a dispatch")
    differs = by_expert > route.handle.by_expert or alignment not in (1, route.handle.alignment)
    differs |= num_experts not in (None, route.handle.placement.count)
    if differs or ids is not None or placement is not None:
        raise InputError(
            "a handle fixes expert_ids, num_experts, placement, by_expert and expert_alignment: "
            "give none"
        )
