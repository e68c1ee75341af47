"""Where a call stands in the graph that is being traced, if any.

Dynamo compiles each rank's functions by itself, and may give one up on that rank alone.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch._dynamo.exc import SkipFrame
from torch._dynamo.symbolic_convert import InstructionTranslator
from torch._dynamo.utils import _get_error_on_graph_break
from torch._guards import active_fake_mode
from torch._higher_order_ops.wrap import tag_activation_checkpoint
from torch.compiler import assume_constant_result, is_dynamo_compiling


def is_traced() -> bool:
    """`torch.compiler.is_compiling` would also be true while another thread compiles."""
    return is_dynamo_compiling() or active_fake_mode() is not None


def must_ask(*inputs: Tensor | None) -> bool:
    """Whether only the other ranks know if the call is to have a backward pass."""
    needs = (each is not None and each.requires_grad for each in inputs)
    return torch.is_grad_enabled() and not any(needs)


def leaves_graph(asks: bool) -> bool:
    """Where breaks are allowed, a call runs eagerly if it `asks`, or is in a checkpoint.

    A graph would save the call, and a rank on which Dynamo gave up would repeat it.
    """
    return is_dynamo_compiling() and _leaves_graph(asks, torch.is_grad_enabled())


def hides_values(number: Any, numbers: Any) -> bool:
    """Dynamo takes numpy's arrays and integers for tensors, whose values it cannot see."""
    if not is_dynamo_compiling():
        return False
    given = [number, *numbers] if isinstance(numbers, (list, tuple, range)) else [number, numbers]
    return not all(each is None or isinstance(each, int) for each in given)


def eager_form(function: Callable[..., Any]) -> Callable[..., Any]:
    """For leaving a graph. From now on `function` is traced into its caller's, or not at all.

    Code that was compiled for it alone, or for what it calls, would take eager calls for traced.
    """
    frames: Any = torch._C._dynamo.eval_frame
    skip = frames._FrameAction.SKIP
    frames.set_code_exec_strategy(function.__code__, frames._FrameExecStrategy(skip, skip))
    return torch.compiler.disable(function)


def is_graph_input(key: Tensor) -> bool:
    return is_dynamo_compiling() and _callers_key_has_source()


@assume_constant_result
def _leaves_graph(asks: bool, is_recording: bool) -> bool:
    root = InstructionTranslator.current_tx()
    if root.one_graph or _get_error_on_graph_break():
        return False
    around, tracer = set[Any](), root.output.current_tracer
    while tracer.parent is not None:
        around.add(tracer.source_target)
        tracer = tracer.parent
    is_recomputed = is_recording and tag_activation_checkpoint in around
    if around <= {tag_activation_checkpoint}:
        return asks or is_recomputed
    if is_recomputed:  # a break is an error in most other operators that hold a graph
        raise SkipFrame("a checkpoint around dispatch or combine runs eagerly")
    return False


@assume_constant_result
def _callers_key_has_source() -> bool:
    caller = InstructionTranslator.current_tx().output.current_tx
    return caller.symbolic_locals["key"].source is not None
