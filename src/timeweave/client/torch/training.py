"""What modules and optimizers hold besides what their own `load_state_dict` puts back."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.fsdp import FSDPModule
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves

from timeweave.errors import InputError


def state_dict(module: nn.Module, of_parameters: bool) -> dict[str, Any]:
    """Only its parameters, or only what is neither a parameter nor a buffer."""
    values, buffers = module.state_dict(keep_vars=True), set(map(id, module.buffers()))
    for key, value in list(values.items()):
        if isinstance(value, nn.Parameter) != of_parameters or id(value) in buffers:
            del values[key]
    return values


class Layers:
    """The part of a module that is each rank's own: extra state, modes and buffers."""

    def __init__(self, module: nn.Module) -> None:
        self._module = module
        self._given = {layer: dict(layer._buffers) for layer in module.modules()}

    def get(self) -> tuple[dict[str, Any], dict[str, Any]]:
        layers = {
            name: (layer.training, dict(layer._buffers), sorted(layer._non_persistent_buffers_set))
            for name, layer in self._module.named_modules()
        }
        return state_dict(self._module, of_parameters=False), layers

    @torch.no_grad()
    def set(self, values: tuple[dict[str, Any], dict[str, Any]]) -> None:
        """A buffer that the layer was given may be shared, so it is filled in place."""
        self._module.load_state_dict(values[0], strict=False)
        for name, layer in self._module.named_modules():
            layer.training, buffers, unlisted = values[1][name]
            layer._non_persistent_buffers_set.update(unlisted)
            held, given = dict(layer._buffers), self._given.get(layer, {})
            for key in held.keys() - buffers.keys():
                delattr(layer, key)
            for key, value in buffers.items():
                old = held.get(key)
                if old is given.get(key) and old is not None and _can_take(old, value):
                    old.copy_(value)
                else:
                    layer._buffers[key] = value


def _can_take(old: Tensor, value: Tensor | None) -> bool:
    is_alike = value is not None and (old.shape, old.dtype) == (value.shape, value.dtype)
    return is_alike and 0 not in old.stride()


def load_optimizer(optimizer: Optimizer, values: dict[str, Any]) -> None:
    """`load_state_dict` alone would round each moment to its parameter's dtype."""
    groups = zip(optimizer.param_groups, values.get("param_groups", ()), strict=False)
    saved = [
        (parameter, dict(values.get("state", {}).get(index, {})))
        for own, other in groups
        for parameter, index in zip(own["params"], other["params"], strict=False)
    ]
    optimizer.load_state_dict(values)
    for parameter, moments in saved:
        held = optimizer.state.get(parameter, {})
        for key in held.keys() & moments.keys():
            if _dtypes(held[key]) != _dtypes(moments[key]):
                held[key] = moments[key]


def _dtypes(value: Any) -> list[torch.dtype]:
    return [leaf.dtype for leaf in tree_leaves(value) if isinstance(leaf, Tensor)]


def layers_of(objects: list[Any]) -> Iterator[nn.Module]:
    return (layer for it in objects if isinstance(it, nn.Module) for layer in it.modules())


def _leaves(objects: list[Any]) -> list[Tensor]:
    """All that can have a gradient, once each."""
    found: list[Tensor] = []
    for it in objects:
        if isinstance(it, nn.Module):
            found += it.parameters()
        elif isinstance(it, Optimizer):
            found += (each for group in it.param_groups for each in group["params"])
        elif isinstance(it, Tensor) and it.is_leaf:
            found.append(it)
    return list({id(leaf): leaf for leaf in found}.values())


def gradients(objects: list[Any]) -> list[tuple[bool, Tensor | None]]:
    """A trainer may add them up over several steps."""
    for layer in layers_of(objects):
        for each in _fsdp_parameters(layer):
            whole = getattr(getattr(each, "_unsharded_param", None), "grad", None)
            if whole is not None or each.unsharded_accumulated_grad is not None:
                raise InputError(
                    "a step has ended with gradients that FSDP has not reduced: make the pass "
                    "that reduces them inside the same `with step:`"
                )
    return [(leaf.requires_grad, leaf.grad) for leaf in _leaves(objects)]


def set_gradients(objects: list[Any], values: list[tuple[bool, Tensor | None]]) -> None:
    for leaf, value in zip(_leaves(objects), values, strict=True):
        leaf.requires_grad, leaf.grad = value


def clear_gradients(objects: list[Any]) -> None:
    for leaf in _leaves(objects):
        leaf.grad = None


def forget_pass(objects: list[Any]) -> None:
    """Drop what an interrupted forward or backward pass has left in FSDP and DDP."""
    for layer in layers_of(objects):
        if isinstance(layer, FSDPModule):
            _reset_fsdp(layer)
        elif isinstance(layer, DistributedDataParallel):
            _reset_ddp(layer)


def _fsdp_parameters(layer: object) -> list[Any]:
    groups = layer._get_fsdp_state()._fsdp_param_groups if isinstance(layer, FSDPModule) else ()
    return [each for group in groups for each in group.fsdp_params]


def _reset_fsdp(module: FSDPModule) -> None:
    """`reset_iter_state` leaves the unsharded gradients, to which the next pass would add."""
    if module._get_fsdp_state()._is_root:
        module.reset_iter_state()
    for parameter in _fsdp_parameters(module):
        parameter.unsharded_accumulated_grad = None
        if hasattr(parameter, "_unsharded_param"):
            parameter._unsharded_param.grad = None


def _reset_ddp(module: DistributedDataParallel) -> None:
    if module.static_graph or not module.find_unused_parameters:
        raise InputError(
            "DistributedDataParallel needs find_unused_parameters=True and no static_graph: "
            "otherwise it rearranges its buckets after the first step, and a spare's would differ"
        )
    module._update_process_group(module.process_group)
