"""What modules and optimizers hold besides what their own `load_state_dict` puts back."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.fsdp import FSDPModule
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves

from timeweave.errors import InputError

MOST_SEARCHED = 1024  # items; a longer list or dict holds data, and not models


def with_contents(objects: list[Any]) -> list[Any]:
    """These, and all that they hold which has a `state_dict`, once each.

    A wrapper of a model and its optimizer saves none of what a failed pass leaves in them.
    """
    found, seen, waiting = [], set(), deque(objects)
    named = set(map(id, objects))
    while waiting:
        if id(it := waiting.popleft()) in seen:
            continue
        if id(it) in named or hasattr(type(it), "state_dict") or isinstance(it, nn.Parameter):
            seen.add(id(it))
            found.append(it)
            if not isinstance(it, nn.Module | Tensor):
                waiting += getattr(it, "__dict__", {}).values()
        if isinstance(it, list | tuple | dict) and len(it) <= MOST_SEARCHED:
            seen.add(id(it))
            waiting += it.values() if isinstance(it, dict) else it
    return found


def state_dict(module: nn.Module, of_parameters: bool) -> dict[str, Any]:
    """Only its parameters, or only what is neither a parameter nor a buffer."""
    values, buffers = module.state_dict(keep_vars=True), set(map(id, module.buffers()))
    for key, value in list(values.items()):
        if isinstance(value, nn.Parameter) != of_parameters or id(value) in buffers:
            del values[key]
    return values


def load_parameters(name: str, module: nn.Module, values: dict[str, Any]) -> None:
    if ignored := getattr(module.load_state_dict(values, strict=False), "unexpected_keys", ()):
        raise InputError(
            f"state[{name!r}] cannot be put back: its state_dict() gives {ignored[0]!r}, which its "
            "load_state_dict() does not take"
        )


class Layers:
    """The part of a module that is each rank's own: extra state, modes and buffers."""

    def __init__(self, module: nn.Module) -> None:
        self._module = module
        self._given = {layer: dict(layer._buffers) for layer in module.modules()}

    def get(self) -> tuple[dict[str, Any], dict[str, Any]]:
        layers = {
            name: (
                layer.training,
                dict(layer._buffers),
                sorted(layer._non_persistent_buffers_set),
                _unreplaced(self._given.get(layer, {}), layer._buffers),
            )
            for name, layer in self._module.named_modules()
        }
        return state_dict(self._module, of_parameters=False), layers

    @torch.no_grad()
    def set(self, values: tuple[dict[str, Any], dict[str, Any]]) -> None:
        self._module.load_state_dict(values[0], strict=False)
        for name, layer in self._module.named_modules():
            layer.training, buffers, unlisted, unreplaced = values[1][name]
            layer._non_persistent_buffers_set.update(unlisted)
            for key in layer._buffers.keys() - buffers.keys():
                delattr(layer, key)
            layer._buffers.update(_in_given(buffers, self._given.get(layer, {}), unreplaced))


class Settings:
    """Loading gives an optimizer new groups, but a program may set its rates through the old."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer, self._groups = optimizer, optimizer.param_groups
        self._given = [dict(group) for group in self._groups]

    def get(self) -> list[list[str]]:
        return list(map(_unreplaced, self._given, self._optimizer.param_groups))

    @torch.no_grad()
    def set(self, unreplaced: list[list[str]]) -> None:
        """Once the optimizer has been loaded."""
        loaded = self._optimizer.param_groups
        values = list(map(_in_given, loaded, self._given, unreplaced))
        for index, new in enumerate(values + list(map(dict, loaded[len(values) :]))):
            if index == len(self._groups):
                self._groups.append({})
            self._groups[index].clear()
            self._groups[index].update(new)
        del self._groups[len(loaded) :]
        self._optimizer.param_groups = self._groups


def _unreplaced(given: dict[str, Any], held: dict[str, Any]) -> list[str]:
    return [key for key, it in given.items() if isinstance(it, Tensor) and held.get(key) is it]


def _in_given(values: dict[str, Any], given: dict[str, Any], keys: list[str]) -> dict[str, Any]:
    """A tensor that the program gave may be shared, so if it was still in use it is filled."""
    fitting = (key for key in keys if _can_take(given[key], values.get(key)))
    return values | {key: given[key].copy_(values[key]) for key in fitting}


def _can_take(old: Tensor, value: Any) -> bool:
    is_alike = isinstance(value, Tensor) and (old.shape, old.dtype) == (value.shape, value.dtype)
    return is_alike and 0 not in old.stride()


def load_exactly(it: Any, values: Any) -> None:
    """An optimizer's `load_state_dict` alone would round each moment to its parameter's dtype."""
    saved: list[tuple[Optimizer, Tensor, dict[str, Any]]] = []

    def note(optimizer: Optimizer, given: dict[str, Any]) -> None:
        for own, other in zip(optimizer.param_groups, given.get("param_groups", ()), strict=False):
            for parameter, index in zip(own["params"], other["params"], strict=False):
                saved.append((optimizer, parameter, dict(given.get("state", {}).get(index, {}))))

    if isinstance(it, Optimizer):
        note(it, values)
    with ExitStack() as hooks:
        for inner in plain_optimizers(with_contents([it])[1:]):
            hooks.enter_context(inner.register_load_state_dict_pre_hook(note))
        it.load_state_dict(values)
    for optimizer, parameter, moments in saved:
        held = optimizer.state.get(parameter, {})
        for key in held.keys() & moments.keys():
            if _dtypes(held[key]) != _dtypes(moments[key]):
                held[key] = moments[key]


def plain_optimizers(objects: list[Any]) -> list[Optimizer]:
    """Without the subclasses that only wrap another, and so skip `Optimizer.__init__`."""
    own = {"param_groups", "_optimizer_load_state_dict_pre_hooks"}
    return [it for it in objects if isinstance(it, Optimizer) and own <= vars(it).keys()]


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
    """Drop what an interrupted forward or backward pass has left in FSDP, DDP and scalers."""
    for scaler in objects:
        if isinstance(scaler, torch.amp.GradScaler) and scaler.is_enabled():
            scaler._per_optimizer_states.clear()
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
