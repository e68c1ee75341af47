"""DDP reduces a gradient only if a pass has used its parameter since the last reduction.

Its record of that can be neither read nor set, and a failure clears it. So this keeps a second one,
as part of the state, and marks those parameters again by a backward pass that adds nothing.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch.autograd import Function, Variable
from torch.autograd.graph import get_gradient_edge
from torch.nn.parallel import DistributedDataParallel


class UsedParameters:
    def __init__(self, module: DistributedDataParallel) -> None:
        self._parameters = [each for each in module.parameters() if each.requires_grad]
        self.set([])
        module.register_forward_hook(self._after_forward)
        self._handles = [  # DDP keeps these nodes alive
            get_gradient_edge(each).node.register_hook(partial(self._after_gradient, index))
            for index, each in enumerate(self._parameters)
        ]

    def get(self) -> list[int]:
        return sorted(self._used)

    def set(self, used: list[int]) -> None:
        self._used, self._will_reduce = set(used), False

    @torch.enable_grad()
    def remind(self) -> None:
        """Once DDP has been reset and the gradients are back."""
        if used := [self._parameters[index] for index in self._used]:
            frozen = [each.requires_grad_() for each in used if not each.requires_grad]
            with self._without_hooks():
                _Touch.apply(*used).backward()
            for each in frozen:
                each.requires_grad_(False)

    @contextmanager
    def _without_hooks(self) -> Iterator[None]:
        """A program's hooks must see no extra pass. DDP's own are in C++, and stay."""
        tables = [handle.hooks_dict_ref() for handle in self._handles]  # a node has only one
        for each in self._parameters:
            tables += each._backward_hooks, each._post_accumulate_grad_hooks
        with ExitStack() as stack:
            for hooks in filter(None, tables):
                stack.callback(hooks.update, hooks.copy())
                hooks.clear()
            yield

    @torch.compiler.disable
    def _after_forward(self, module: DistributedDataParallel, *_: object) -> None:
        if torch.is_grad_enabled() and module.require_backward_grad_sync:
            self._will_reduce = True

    def _after_gradient(self, index: int, *_: object) -> None:
        if self._parameters[index].grad is not None:
            self._used.add(index)
        if self._will_reduce:
            self._will_reduce = False
            Variable._execution_engine.queue_callback(self._used.clear)


class _Touch(Function):  # type: ignore[misc]
    @staticmethod
    def forward(context: Any, *parameters: Tensor) -> Tensor:
        return torch.zeros(())

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[None, ...]:
        return (None,) * len(context.needs_input_grad)
