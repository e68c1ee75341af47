"""Keeps an operator's calls where the program made them, in whatever graph a rank compiles.

Each rank compiles for its own numbers of tokens, and is free to drop, merge, repeat and move an
operator that it takes for pure. PyTorch's effects forbid that, but much of the compiler fails on
them. So the operators stay pure, and each graph is given dependencies that leave it no choice.

Such an operator's last result is an empty *baton*, and its last argument takes an earlier call's.
"""

from __future__ import annotations

import operator
from collections.abc import Sequence
from itertools import chain
from typing import Any

import torch
from torch import Tensor
from torch._functorch._aot_autograd.utils import _is_tangent
from torch._guards import detect_fake_mode
from torch._inductor import ir, lowering
from torch._prims_common import clone_preserve_strides
from torch.fx import Graph, GraphModule, Node
from torch.fx.node import has_side_effect
from torch.library import custom_op
from torch.utils._pytree import tree_map_only
from torch.utils.checkpoint import CheckpointPolicy

from timeweave.client.torch.experts.tracing import is_traced

# Arguments that name a call. As in eager code, they must bypass the hooks for saved tensors.
NAMES = frozenset({"key", "ticket"})
ORIGIN = frozenset({"nn_module_stack", "stack_trace", "torch_fn", "custom"})  # of every node
FORWARD_CALL, NAMES_CALL = "timeweave_forward_call", "timeweave_names_call"  # marks on nodes

_ordered: set[Any] = set()


def keep_in_order(call: Any) -> None:
    _ordered.add(call._opoverload)
    _lower_as_collective(call._opoverload)


def new_baton() -> Tensor:
    return torch.empty(0, dtype=torch.uint8, device="cpu")


def kept(results: Sequence[Tensor]) -> Sequence[Tensor]:
    """A call's results without its baton. No tracer drops the call, even if they go unused."""
    if is_traced():
        _keep([results[-1]])
    return results[:-1]


@custom_op("timeweave::keep", mutates_args=(), tags=torch.Tag.flexible_layout)
def _keep(tensors: Sequence[Tensor]) -> Tensor:
    """It alone counts as having a side effect."""
    return new_baton()


@custom_op("timeweave::delay", mutates_args=(), tags=torch.Tag.flexible_layout)
def _delay(tensor: Tensor, after: Tensor | None) -> Tensor:
    return clone_preserve_strides(tensor)


def _lower_as_collective(overload: Any) -> None:
    """Inductor drops no collective, and runs them all in the graph's order."""

    def lower(*given: Any, **named: Any) -> Any:
        results = ir._CollectiveKernel.create(overload, *given, **named)
        return tree_map_only(ir.IRNode, lambda result: result.wrap_for_lowering(), results)

    lowering.register_lowering(overload, type_promotion_kind=None)(lower)


def makes_calls(module: Any) -> bool:
    return isinstance(module, GraphModule) and any(
        node.target in _ordered or _subgraphs(module, node)
        for node in module.graph.nodes
        if node.op == "call_function"
    )


def forward_calls(graph: Graph) -> list[Node]:
    return [node for node in graph.nodes if FORWARD_CALL in node.meta]


def with_results(saved: list[Node], calls: list[Node]) -> list[Node]:
    """What to save for the backward pass, so that it repeats no call."""
    others = [node for node in saved if node not in calls]
    return list(dict.fromkeys(chain(others, *map(_results, calls))))


def _subgraphs(module: GraphModule, node: Node) -> list[GraphModule]:
    """Those of a node such as `cond` that make calls."""
    names = [each.target for each in node.all_input_nodes if each.op == "get_attr"]
    return list(filter(makes_calls, (operator.attrgetter(name)(module) for name in names)))


def _tensors(nodes: Any) -> list[Node]:
    return [node for node in nodes if isinstance(node.meta.get("val"), Tensor)]


def _results(node: Node) -> list[Node]:
    return _tensors([node, *(user for user in node.users if user.target is operator.getitem)])


def _pass_of(node: Node) -> str | None:
    return node.meta.get("partitioner_tag")


class Chain:
    """Makes each call in a graph depend on the one before it."""

    def __init__(self, module: GraphModule) -> None:
        self._module, self._graph = module, module.graph
        self._baton: Node | None = None

    def link_all(self) -> None:
        nodes = list(self._graph.nodes)
        tangents = _tensors(filter(_is_tangent, nodes))
        forward = [node for node in nodes if _pass_of(node) == "is_forward"]
        for node in nodes:
            if node.op == "call_function":
                self._link(node)
            if tangents and forward and node is forward[-1]:
                self._begin_backward(node, tangents[0])
        for node in nodes:
            if node.target is _keep._opoverload and not node.users:
                self._graph.erase_node(node)
        self._module.recompile()

    def _link(self, node: Node) -> None:
        if node.target in _ordered:
            node.update_arg(len(node.args) - 1, self._baton)
            for argument, given in zip(node.target._schema.arguments, node.args, strict=True):
                if argument.name in NAMES:
                    given.meta["saved_tensor_with_no_vc_check"] = given.meta[NAMES_CALL] = True
        elif subgraphs := _subgraphs(self._module, node):
            for subgraph in subgraphs:
                Chain(subgraph).link_all()
            self._hold_back(node)
        else:
            return
        results = _results(node)
        self._baton = results[-1]
        keep = self._add(self._baton, _keep, [self._baton])
        if _pass_of(node) == "is_forward":
            keep.meta["partitioner_tag"] = "must_be_in_forward"
            node.meta[FORWARD_CALL] = True
            # Whether the backward pass repeated the call would be up to each rank.
            for each in node, *results, keep:
                each.meta["recompute"] = CheckpointPolicy.MUST_SAVE

    def _hold_back(self, node: Node) -> None:
        """It takes no baton, so one of its inputs waits for it."""
        given = min(_tensors(node.all_input_nodes), key=lambda each: each.meta["val"].ndim)
        copy = self._add(node.prev, _delay, given, self._baton)
        node.replace_input_with(given, copy)

    def _begin_backward(self, last: Node, tangent: Node) -> None:
        """All ranks save the last baton, so any that recompute the forward pass do so first."""
        self._baton = self._add(last, _keep, [tangent, *filter(None, [self._baton])])

    def _add(self, previous: Node, function: Any, *arguments: Any) -> Node:
        with self._graph.inserting_after(previous):
            node = self._graph.call_function(function._opoverload, arguments)
        node.meta = {name: previous.meta[name] for name in ORIGIN & previous.meta.keys()}
        values = torch.fx.map_arg(arguments, lambda each: each.meta["val"])
        with detect_fake_mode(values):
            node.meta["val"] = function(*values)
        return node


_keep.register_fake(lambda tensors: new_baton())
_delay.register_fake(lambda tensor, after: clone_preserve_strides(tensor))
has_side_effect(_keep._opoverload)
_lower_as_collective(_keep._opoverload)
_lower_as_collective(_delay._opoverload)
