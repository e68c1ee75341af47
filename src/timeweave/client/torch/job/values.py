"""How a `Job` reads and loads each kind of thing that a program may name. Loads are in place."""

from __future__ import annotations

import random
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from timeweave.client.torch.job.libraries import parts_of_optimizer
from timeweave.errors import InputError

GENERATORS = torch.Generator, np.random.Generator, np.random.RandomState, random.Random


def generators_of(it: Any) -> list[Any]:
    """Those that it is, or that it holds as a loader does. They are loaded after all else."""
    if isinstance(it, GENERATORS):
        return [it]
    batches = _attribute(it, "batch_sampler")
    holders = it, _attribute(it, "sampler"), batches, _attribute(batches, "sampler")
    held = (_attribute(each, "generator") for each in holders)
    return [each for each in held if isinstance(each, GENERATORS)]


def _attribute(it: Any, name: str) -> Any:
    return getattr(it, "__dict__", {}).get(name)


def read(it: Any) -> Any:
    """Its state, which may share its memory. Raises InputError if it cannot be named."""
    if (parts := parts_of_optimizer(it)) is not None:
        return [read(part) for part in parts]
    if isinstance(it, nn.Module):
        return it.state_dict(keep_vars=True)
    if hasattr(it, "state_dict") and hasattr(it, "load_state_dict"):
        return it.state_dict()
    if isinstance(it, torch.Generator):
        return it.get_state()
    if isinstance(it, np.random.Generator):
        return it.bit_generator.state
    if isinstance(it, np.random.RandomState):
        return it.get_state(legacy=False)
    if isinstance(it, random.Random):
        return it.getstate()
    if isinstance(it, dict | list):
        items = it.values() if isinstance(it, dict) else it
        if any(hasattr(item, "state_dict") or isinstance(item, nn.Parameter) for item in items):
            raise InputError(
                "a dict's or a list's items come back as copies, so name each of these"
            )
        return it
    if isinstance(it, Tensor | np.ndarray):
        return it
    raise InputError(
        f"its type, {type(it).__name__}, cannot be loaded in place: name a tensor, an array, "
        "a generator, a dict or a list that holds it, or an object with state_dict() and "
        "load_state_dict()"
    )


def load(it: Any, value: Any) -> None:
    """`value` is a copy of what `read` gave."""
    if (parts := parts_of_optimizer(it)) is not None:
        for part, its_value in zip(parts, value, strict=True):
            load(part, its_value)
    elif isinstance(it, Optimizer) and type(it).load_state_dict is Optimizer.load_state_dict:
        _load_optimizer(it, value)
    elif isinstance(it, nn.Module):
        # Not strictly, since some modules take keys that they do not have until they are loaded.
        if extra := getattr(it.load_state_dict(value, strict=False), "unexpected_keys", None):
            raise ValueError(f"the module has no {extra[0]!r}")
    elif hasattr(it, "load_state_dict"):
        it.load_state_dict(value)
    elif isinstance(it, torch.Generator | np.random.RandomState):
        it.set_state(value)
    elif isinstance(it, np.random.Generator):
        it.bit_generator.state = value
    elif isinstance(it, random.Random):
        it.setstate(value)
    elif isinstance(it, Tensor):
        fill(it, value)
    elif isinstance(it, dict):
        it.clear()
        it.update(value)
    elif isinstance(it, list):
        it[:] = value
    else:
        it[...] = value


@torch.no_grad()
def fill(tensor: Tensor, value: Tensor) -> None:
    """It keeps sharing its memory, unless that cannot hold the value."""
    fits = (tensor.shape, tensor.dtype, tensor.layout) == (value.shape, value.dtype, value.layout)
    if fits and (tensor.layout is not torch.strided or not _is_expanded(tensor)):
        tensor.copy_(value)
    else:
        tensor.data = value


def _is_expanded(tensor: Tensor) -> bool:
    return any(
        n > 1 and not stride for n, stride in zip(tensor.shape, tensor.stride(), strict=True)
    )


def _load_optimizer(optimizer: Optimizer, value: dict[str, Any]) -> None:
    """PyTorch's own load replaces the groups, and rounds the moments to their weights' type."""
    groups = optimizer.param_groups
    optimizer.load_state_dict(value)
    for old, new, saved in zip(groups, optimizer.param_groups, value["param_groups"], strict=True):
        for key, setting in new.items():
            if isinstance(setting, Tensor) and isinstance(old.get(key), Tensor):
                fill(old[key], setting)
            elif key != "params":
                old[key] = setting
        for parameter, key in zip(old["params"], saved["params"], strict=True):
            if key in value["state"]:
                optimizer.state[parameter] = value["state"][key]
    optimizer.param_groups = groups
