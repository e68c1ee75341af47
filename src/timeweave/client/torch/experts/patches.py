"""Five of the compiler's functions, wrapped on import, since it has no hooks in those places.

Its hooks for passes are settings of the user's, and come after it has removed dead code.
"""

from __future__ import annotations

from typing import Any

from torch._C import DispatchKey
from torch._dynamo.compiled_autograd import AutogradCompilerInstance
from torch._functorch import partitioners
from torch._functorch._aot_autograd import graph_capture, graph_compile
from torch._guards import detect_fake_mode
from torch._higher_order_ops.invoke_subgraph import invoke_subgraph
from torch.fx import Interpreter

from timeweave.client.torch.experts.ordering import (
    NAMES_CALL,
    Chain,
    forward_calls,
    makes_calls,
    with_results,
)

_create_graph = graph_capture._create_graph
_choose_saved = partitioners.choose_saved_values_set
_find_donated = graph_compile.collect_bw_donated_buffer_idxs
_invoke_region = invoke_subgraph.py_kernels[DispatchKey.Autograd]
_trace_backward = AutogradCompilerInstance.proxy_call_aot_backward


def install() -> None:
    graph_capture._create_graph = _create_ordered_graph
    partitioners.choose_saved_values_set = _choose_saved_with_results
    graph_compile.collect_bw_donated_buffer_idxs = _find_donated_but_keys
    invoke_subgraph.py_kernels[DispatchKey.Autograd] = _inline_region
    invoke_subgraph._dispatch_cache.clear()
    AutogradCompilerInstance.proxy_call_aot_backward = _trace_backward_with_keys


def _create_ordered_graph(*given: Any, **named: Any) -> Any:
    """AOTAutograd traces both passes with this, before anything is optimized."""
    if makes_calls(module := _create_graph(*given, **named)):
        Chain(module).link_all()
    return module


def _choose_saved_with_results(graph: Any, facts: Any, memory_budget: float = 1) -> Any:
    """Under a tight budget, it can ignore what must be saved.

    It also runs `item()` to learn its cost, and Inductor would stumble on the size that this makes.
    """
    if memory_budget == 1 or not (calls := forward_calls(graph)):
        return _choose_saved(graph, facts, memory_budget)
    with detect_fake_mode(calls[0].meta["val"]).shape_env.ignore_fresh_unbacked_symbols():
        return with_results(_choose_saved(graph, facts, memory_budget), calls)


def _find_donated_but_keys(forward: Any, backward: Any, metadata: Any) -> list[int]:
    """Hooks that are compiled in get every saved tensor that the backward graph may overwrite."""
    inputs = backward.graph.find_nodes(op="placeholder")
    keys = {place for place, node in enumerate(inputs) if NAMES_CALL in node.meta}
    return [place for place in _find_donated(forward, backward, metadata) if place not in keys]


def _inline_region(region: Any, name: Any, *operands: Any) -> Any:
    """A `nested_compile_region` that makes calls becomes part of its caller's graph."""
    if makes_calls(region):
        return Interpreter(region).run(*operands)
    return _invoke_region(region, name, *operands)


def _trace_backward_with_keys(
    compiler: Any, inputs: Any, proxies: Any, saved: Any, ctx_proxy: Any, ctx: Any, *rest: Any
) -> Any:
    """Compiled autograd overlooks the tensors that bypass the hooks, and then fails."""
    places = range(len(ctx._tensors_no_vc_check))
    proxies = [*proxies, *(ctx_proxy._tensors_no_vc_check[place] for place in places)]
    return _trace_backward(compiler, inputs, proxies, saved, ctx_proxy, ctx, *rest)
