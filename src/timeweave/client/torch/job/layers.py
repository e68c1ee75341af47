"""What a `Job` saves of modules besides their `state_dict`s.

That is each layer's buffers, its gradients, which of its parameters are frozen, and its public
attributes that are numbers, strings or tensors. Nothing deeper is looked for.
"""

from __future__ import annotations

from numbers import Number
from typing import Any

import numpy as np
from torch import Tensor, nn, strided

from timeweave.client.torch.job.values import fill

PLAIN = Number, np.generic, str, type(None), Tensor
MISSING = object()


class Layers:
    """Make it before the first step or load, since it notes what the program has built."""

    def __init__(self, modules: list[nn.Module], tensors: list[Tensor]) -> None:
        """`tensors` are named outside any module, and count as one more layer's parameters."""
        holder = nn.Module()
        holder._parameters.update({str(n): it for n, it in enumerate(tensors)})
        modules = [*modules, holder]
        inner = {id(child) for it in modules for child in it.children()}
        self._roots = [it for it in modules if id(it) not in inner]
        self._built = {id(layer): (layer, _slots(layer)) for layer in self.all()}

    def all(self) -> list[nn.Module]:
        return [layer for root in self._roots for layer in root.modules()]

    def buffer_addresses(self) -> set[int]:
        buffers = (it for layer in self.all() for _, it in layer._buffers.items())
        return {address_of(it) for it in buffers if it is not None} - {0}

    def read_tensors(self) -> list[Any]:
        """Equal layers give equal values, whatever was built before the loop."""
        found = []
        for layer in self.all():
            tensors = {k: it for k, it in sorted(_slots(layer).items()) if isinstance(it, Tensor)}
            own = [(name, it) for name, it in layer._parameters.items() if it is not None]
            found.append((tensors, {name: (it.requires_grad, *_gradients(it)) for name, it in own}))
        return found

    def read_changes(self) -> list[Any]:
        """The slots that the steps have assigned: plain values, and the names of new tensors.

        So a spare keeps a host's name or a folder that its own setup has put in an attribute.
        """
        found = []
        for layer in self.all():
            built = self._built.get(id(layer), (layer, {}))[1]
            slots = _slots(layer).items()
            changed = {k: it for k, it in slots if not _is_same(it, built.get(k, MISSING))}
            plain = {k: it for k, it in changed.items() if not isinstance(it, Tensor)}
            found.append((plain, {k: k in layer._buffers for k in changed.keys() - plain.keys()}))
        return found

    def load(self, tensors: list[Any], changes: list[Any]) -> None:
        """A tensor that the steps have only written to is filled, so its other names stay."""
        if len(layers := self.all()) != len(tensors):
            raise ValueError(f"its modules have {len(tensors)} layers, and not {len(layers)}")
        for layer, (values, parameters), (plain, new) in zip(layers, tensors, changes, strict=True):
            for name, value in (plain | values).items():
                if new.get(name) and name not in layer._buffers:
                    layer.register_buffer(name, value, persistent=False)
                elif name in plain or name in new or getattr(layer, name, None) is None:
                    setattr(layer, name, value)
                else:
                    fill(getattr(layer, name), value)
            for name, (requires_grad, gradient, main) in parameters.items():
                if name not in layer._parameters:
                    raise ValueError(f"a {type(layer).__name__} has no parameter {name!r}")
                parameter = layer._parameters[name].requires_grad_(requires_grad)
                if parameter.grad is None or gradient is None:
                    parameter.grad = gradient
                else:
                    fill(parameter.grad, gradient)
                if main is not None:
                    fill(parameter.main_grad, main)


def _gradients(parameter: Tensor) -> tuple[Tensor | None, Tensor | None]:
    """Megatron-core keeps them in the second."""
    return parameter.grad, getattr(parameter, "main_grad", None)


def address_of(tensor: Tensor) -> int:
    """Of its first element, or 0 if it has no plain memory."""
    tensor = getattr(tensor, "_local_tensor", tensor)
    return tensor.data_ptr() if tensor.layout is strided and tensor.numel() else 0


def _slots(layer: nn.Module) -> dict[str, Any]:
    public = {k: it for k, it in vars(layer).items() if k[0] != "_" and isinstance(it, PLAIN)}
    return public | dict(layer._buffers.items())


def _is_same(value: Any, built: Any) -> bool:
    if isinstance(value, Tensor):
        return value is built
    return type(value) is type(built) and (value is built or bool(value == built))
