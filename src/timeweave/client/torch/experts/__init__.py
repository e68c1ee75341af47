"""`dispatch` and `combine` on tensors, with gradients. Each is the other's backward pass."""

from __future__ import annotations

import sys
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

from timeweave.client.experts.arguments import read_placement
from timeweave.client.experts.handle import Handle
from timeweave.client.torch.experts import operators, patches
from timeweave.client.torch.experts.keys import find
from timeweave.client.torch.experts.operators import RECORDING
from timeweave.client.torch.experts.ordering import kept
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

# It puts a call in the graph of a rank that needs no gradient, for the sake of those that do.
with torch.inference_mode(False):
    _ANCHOR = torch.empty(0, device="cpu", requires_grad=True)


class Route(NamedTuple):
    """One dispatch's routing, for its combine and for the backward pass of both."""

    expert_counts: Tensor  # how many tokens chose each of this rank's experts
    key: Tensor
    # It joins a combine to its dispatch in autograd's graph. Without it, a rank whose experts got
    # no token would skip a backward step that the others wait for. It has a row for each token.
    link: Tensor

    @property
    def handle(self) -> Handle:
        return find(self.key).handle


def dispatch(
    x: Tensor,
    expert_ids: Tensor,
    weights: Tensor,
    *,
    num_experts: int | None = None,
    placement: Any = None,
    by_expert: bool = False,
    group: dist.ProcessGroup | None = None,
) -> tuple[Tensor, Tensor, Tensor, Route]:
    """As `Group.dispatch`. Gradients reach `x` and `weights`."""
    outputs = _dispatch(x, expert_ids, weights, num_experts, placement, by_expert, group)
    rows, ids, row_weights, *route = outputs
    return rows, ids, row_weights, Route(*route)


def combine(
    results: Tensor, route: Route, weights: Tensor | None = None, wide: bool = False
) -> Tensor:
    """As `Group.combine`. Gradients reach `results` and `weights`."""
    return _combine(results, route, weights, wide)


class TokenDispatcher(torch.nn.Module):  # type: ignore[misc]
    """In the shape of torchtitan's token dispatchers: rows go by expert, and return weighted."""

    def __new__(cls, *_: Any, **__: Any) -> TokenDispatcher:
        """Beside torchtitan it is one of that library's modules, and so follows its policies."""
        if cls is TokenDispatcher and "torchtitan.models.base.module" in sys.modules:
            from timeweave.client.torch.experts.titan import TitanDispatcher

            return object.__new__(TitanDispatcher)
        return object.__new__(cls)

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
        outputs = self._region("dispatch", _dispatch)(x, expert_ids, scores, *where)
        rows, _, row_scores, counts, key, link = outputs
        return rows, counts, (Route(counts, key, link), row_scores)

    def combine(
        self, results: Tensor, metadata: tuple[Route, Tensor], x: Tensor | None = None
    ) -> Tensor:
        return self._region("combine", combine)(results, *metadata)

    def _region(self, name: str, function: Callable[..., Any]) -> Callable[..., Any]:
        return function


def _dispatch(
    x: Tensor,
    ids: Tensor,
    weights: Tensor,
    num_experts: Any,
    placement: Any,
    by_expert: bool,
    group: dist.ProcessGroup | None,
) -> tuple[Tensor, ...]:
    """An operator refuses arguments of a wrong type before it runs, and so tells no other rank."""
    group = dist.group.WORLD if group is None else group
    if eager := not is_traced():
        with operators.runner_of(group).refusing():
            _check_tensors(x=x, expert_ids=ids, weights=weights)
            table = read_placement(num_experts, placement, group.size())
        num_experts, placement = (
            table.count,
            None if placement is None else table.ranks[:-1].tolist(),
        )
    if leaves_graph(asks := must_ask(x, weights)) or hides_values(num_experts, placement):
        return _eager_dispatch(x, ids, weights, num_experts, placement, by_expert, group)
    count = len(placement) if num_experts is None else num_experts
    own = count // group.size() if placement is None else list(placement).count(group.rank())
    joins = eager and asks
    options = count, own, placement, bool(by_expert), 0, group.group_name, None
    rows, row_ids, row_weights, *route = kept(
        operators.dispatch(x, ids, weights, _ANCHOR if joins else None, *options)
    )
    if joins and find(route[1]).handle.flags == RECORDING:
        rows, row_weights = rows.detach(), row_weights.detach()
    return rows, row_ids, row_weights, *route


def _combine(results: Tensor, route: Route, weights: Tensor | None, wide: bool) -> Tensor:
    eager, link = not is_traced(), route.link
    if eager:
        with find(route.key).runner.refusing():
            _check_tensors(results=results, weights=results if weights is None else weights)
    if leaves_graph(asks := must_ask(results, weights)):
        return _eager_combine(results, route, weights, wide)
    # Between two graphs a rank may have left its experts out. A graph cannot wait to hear whether
    # others train, so there all ranks suppose so.
    if asks and not link.requires_grad and (eager or is_graph_input(route.key)):
        link = link + _ANCHOR
    sums, ticket = kept(
        operators.combine(results, weights, route.key, link, bool(wide), False, None)
    )
    return sums.detach() if eager and operators.step_of(ticket) < 0 else sums


_eager_dispatch, _eager_combine = eager_form(_dispatch), eager_form(_combine)


def _check_tensors(**given: object) -> None:
    for name, value in given.items():
        if not isinstance(value, Tensor):
            raise InputError(f"{name} must be a tensor, not {type(value).__name__}")
