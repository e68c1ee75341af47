"""What a `Job` must know of FSDP, DDP, optimizers and the objects that wrap them."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.distributed.fsdp import FSDPModule
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer
from xxhash import xxh3_64

from timeweave.client.recovery import gather, odd_ones
from timeweave.client.torch.fields import attributes
from timeweave.client.torch.layout import bytes_of, is_plain
from timeweave.client.torch.leftovers import is_iterator, refuse_iterator
from timeweave.errors import InputError, StateError

COMPOSABLE = "torch.distributed._composable.replicate"
MOST_SEARCHED = 1024  # items; a longer list or dict holds data, and not models


def with_contents(named: Mapping[str, Any]) -> dict[str, Any]:
    """These, and all that they hold which has a `state_dict`, once each and by path."""
    found, seen, waiting = {}, set(), deque(named.items())
    while waiting:
        path, it = waiting.popleft()
        if id(it) in seen:
            continue
        if path in named or hasattr(type(it), "state_dict") or isinstance(it, nn.Parameter):
            seen.add(id(it))
            found[path] = it
            if not isinstance(it, nn.Module | Tensor):
                waiting += ((f"{path}.{name}", value) for name, value in attributes(it).items())
        if isinstance(it, list | tuple | dict) and len(it) <= MOST_SEARCHED:
            seen.add(id(it))
            for number, (key, value) in enumerate(
                it.items() if isinstance(it, dict) else enumerate(it)
            ):
                waiting.append((f"{path}[{key if isinstance(key, str) else number!r}]", value))
    return found


def refuse_unfit(path: str, it: Any) -> None:
    if isinstance(it, DistributedDataParallel) and (
        it.static_graph or not it.find_unused_parameters
    ):
        raise InputError(
            "DistributedDataParallel needs find_unused_parameters=True and no static_graph: "
            "otherwise it rearranges its buckets after the first step, and a spare's would differ"
        )
    if isinstance(it, Optimizer) and hasattr(type(it), "consolidate_state_dict"):
        raise InputError(
            f"{path} is a ZeroRedundancyOptimizer, whose step makes collective calls while it "
            "changes the parameters: shard the optimizer with FSDP2 instead"
        )
    for name, value in vars(it).items() if isinstance(it, nn.Module | Optimizer) else ():
        if is_iterator(value):
            refuse_iterator(f"{path}.{name}")
    if isinstance(it, nn.Module) and COMPOSABLE in (kind.__module__ for kind in type(it).__mro__):
        raise InputError(
            f"{path} has been through replicate(), which hides what a failed pass leaves: wrap it "
            "in DistributedDataParallel instead"
        )


@contextmanager
def seeming_started(objects: Iterable[Any]) -> Iterator[None]:
    """Gives each parameter that has no moments an empty dict of them.

    Otherwise PyTorch's `get_state_dict` makes a step, and its `set_state_dict` raises.
    """
    own = {"param_groups", "state"}  # a subclass that only wraps another has neither
    lacking = [
        (it, parameter)
        for it in objects
        if isinstance(it, Optimizer) and own <= vars(it).keys()
        for group in it.param_groups
        for parameter in group["params"]
        if parameter not in it.state
    ]
    for optimizer, parameter in lacking:
        optimizer.state[parameter] = {}
    try:
        yield
    finally:
        for optimizer, parameter in lacking:
            if not optimizer.state.get(parameter):
                optimizer.state.pop(parameter, None)


def compare_weights(objects: Iterable[Any]) -> None:
    """In step 0, since DDP has not been allowed to copy those of its first rank."""
    for it in objects:
        if isinstance(it, DistributedDataParallel):
            digest, group = xxh3_64(), it.process_group.timeweave
            for parameter in filter(is_plain, it._module_parameters):
                digest.update(bytes_of(parameter).data if parameter.requires_grad else b"")
            it.process_group._runner.order.join()
            digests = gather(group, np.array([digest.intdigest() >> 1]))[:, 0]
            if odd := odd_ones(group, list(range(group.size)), digests):
                raise StateError(
                    f"DistributedDataParallel's first weights differ {odd}: seed all ranks alike "
                    "before they build the model"
                )


def forget_pass(objects: list[Any]) -> None:
    """Drop what an interrupted forward or backward pass has left in FSDP, DDP and scalers."""
    for group in (group for it in objects for group in _fsdp_groups(it)):
        group._all_gather_result = None  # or the reset would wait for it, and raise its error again
        for parameter in group.fsdp_params:  # the reset leaves these, to which a pass would add
            parameter.unsharded_accumulated_grad = None
            if hasattr(parameter, "_unsharded_param"):
                parameter._unsharded_param.grad = None
    for it in objects:
        if isinstance(it, torch.amp.GradScaler) and it.is_enabled():
            it._per_optimizer_states.clear()
        elif isinstance(it, FSDPModule) and it._get_fsdp_state()._is_root:
            it.reset_iter_state()
        elif isinstance(it, DistributedDataParallel):
            it._update_process_group(it.process_group)


def hook_fsdp(objects: Iterable[Any]) -> None:
    """Otherwise its first pass adds hooks, which a return to step 0 would take away for good."""
    for group in (group for it in objects for group in _fsdp_groups(it)):
        group._register_state_dict_hooks()


def refuse_unreduced(objects: Iterable[Any]) -> None:
    for each in (each for it in objects for each in fsdp_parameters(it)):
        whole = getattr(getattr(each, "_unsharded_param", None), "grad", None)
        if whole is not None or each.unsharded_accumulated_grad is not None:
            raise InputError(
                "a step has ended with gradients that FSDP has not reduced: make the pass "
                "that reduces them inside the same `with step:`"
            )


def fsdp_parameters(it: Any) -> list[Any]:
    return [each for group in _fsdp_groups(it) for each in group.fsdp_params]


def fsdp_parts(it: Any) -> list[Any]:
    """The objects in which FSDP keeps a module's settings, and gradients that are half reduced."""
    return (
        [*_fsdp_groups(it), it._get_fsdp_state()._state_ctx] if isinstance(it, FSDPModule) else []
    )


def tables_of_fsdp(it: Any) -> set[int]:
    """The ids of the `_parameters` in which it swaps shards and whole weights."""
    places = (each._module_info for each in fsdp_parameters(it))
    return {id(layer._parameters) for at in places for layer in (at.module, *at.shared_modules)}


def _fsdp_groups(it: Any) -> list[Any]:
    return it._get_fsdp_state()._fsdp_param_groups if isinstance(it, FSDPModule) else []
