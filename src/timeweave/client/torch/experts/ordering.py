"""Keeps an operator's calls where the program made them, in whatever graph a rank compiles.

Each rank compiles for its own numbers of tokens, and is free to drop, repeat and move an operator
that it takes for pure.
"""

from __future__ import annotations

from typing import Any

import torch
from torch._inductor import ir, lowering
from torch._library.effects import EffectType
from torch.utils._pytree import tree_map_only
from torch.utils.checkpoint import CheckpointPolicy, _CachingTorchDispatchMode


def keep_in_order(operator: Any) -> None:
    """An effect keeps it, once, among its kind. Inductor also orders all that are collectives."""
    operator.register_effect(EffectType.ORDERED)
    operator.register_torch_dispatch(_CachingTorchDispatchMode, _in_checkpoint)
    overload = operator._opoverload

    def lower(*given: Any, **named: Any) -> Any:
        results = ir._CollectiveKernel.create(overload, *given, **named)
        return tree_map_only(ir.IRNode, lambda result: result.wrap_for_lowering(), results)

    lowering.register_lowering(overload, type_promotion_kind=None)(lower)


def _in_checkpoint(mode: Any, *call: Any) -> Any:
    """A compiled graph saves the results. Whether it repeated the call would be up to each rank."""
    policy = mode.policy_fn
    try:
        if torch.compiler.is_compiling():
            mode.policy_fn = lambda *_, **__: CheckpointPolicy.MUST_SAVE
        return mode.__torch_dispatch__(*call)
    finally:
        mode.policy_fn = policy
