"""Three of the compiler's functions, wrapped on import, since it has no hooks in those places.

Its hooks for passes are settings of the user's, and come after it has removed dead code.
"""

from __future__ import annotations

from typing import Any

from torch._C import DispatchKey
from torch._dynamo.compiled_autograd import AutogradCompilerInstance
from torch._functorch._aot_autograd import graph_capture
from torch._higher_order_ops.invoke_subgraph import invoke_subgraph
from torch.fx import Interpreter

from timeweave.client.torch.experts.ordering import Chain, makes_calls

_create_graph = graph_capture._create_graph
_invoke_region = invoke_subgraph.py_kernels[DispatchKey.Autograd]
_trace_backward = AutogradCompilerInstance.proxy_call_aot_backward


def install() -> None:
    graph_capture._create_graph = _create_ordered_graph
    invoke_subgraph.py_kernels[DispatchKey.Autograd] = _inline_region
    invoke_subgraph._dispatch_cache.clear()
    AutogradCompilerInstance.proxy_call_aot_backward = _trace_backward_with_keys


def _create_ordered_graph(*given: Any, **named: Any) -> Any:
    """AOTAutograd traces both passes with this, before anything is optimized."""
    if makes_calls(module := _create_graph(*given, **named)):
        Chain(module).link_all()
    return module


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
