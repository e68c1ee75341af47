"""What a `Job` must know of DDP, FSDP, ZeRO, pipelines, Megatron-core and Gloo."""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import nn
from torch.distributed import distributed_c10d as c10d
from torch.distributed.fsdp import FSDPModule
from torch.distributed.pipelining import schedules
from torch.nn.parallel import DistributedDataParallel

from timeweave.client.torch.options import NAME
from timeweave.errors import InputError


def run_gloo_groups_on_timeweave() -> None:
    """A Job's ranks share no store, through which another backend's ranks could find each other."""
    make = c10d._new_process_group_helper

    def make_on_timeweave(size: int, rank: int, ranks: Any, backend: str, *rest: Any, **named: Any):  # type: ignore[no-untyped-def]
        if backend.removeprefix("cpu:") not in ("gloo", NAME):
            raise InputError(f"a Job's groups run on Timeweave, so it cannot use {backend!r}")
        return make(size, rank, ranks, c10d.Backend(NAME), *rest, **named)

    c10d._new_process_group_helper = make_on_timeweave


def parts_of_optimizer(it: Any) -> list[Any] | None:
    """The objects that hold its state on this rank, if it is one of these two. Otherwise None.

    ZeRO's own `state_dict` needs all moments gathered on one rank. That of Megatron-core's
    distributed optimizer has neither the moments nor the main weights.
    """
    if _is_a(it, "torch.distributed.optim", "ZeroRedundancyOptimizer"):
        return [it.optim, _Settings(it)]
    if not _is_a(it, "megatron.core.optimizer.optimizer", "MegatronOptimizer"):
        return None
    parts = []
    for link in getattr(it, "chained_optimizers", [it]):
        if inner := link.optimizer:
            weights = (each for group in inner.param_groups for each in group["params"])
            parts += [inner, *(each for each in weights if not isinstance(each, nn.Parameter))]
        if scaler := getattr(link, "grad_scaler", None):
            parts.append(scaler)
    return parts


class _Settings:
    """The learning rates and so on that a scheduler sets on ZeRO, which passes them inwards."""

    def __init__(self, optimizer: Any) -> None:
        self.optimizer = optimizer

    def state_dict(self) -> list[dict[str, Any]]:
        groups = self.optimizer.param_groups
        return [{key: it for key, it in group.items() if key != "params"} for group in groups]

    def load_state_dict(self, groups: list[dict[str, Any]]) -> None:
        for group, saved in zip(self.optimizer.param_groups, groups, strict=True):
            group.update(saved)


def _is_a(it: Any, module: str, name: str) -> bool:
    """It imports nothing."""
    return isinstance(it, getattr(sys.modules.get(module), name, ()))


def with_their_ddps(modules: list[nn.Module], others: Iterable[Any]) -> list[nn.Module]:
    """A program often names the module inside its DDP, but the wrapper has state too."""
    ddps = [it for it in others if isinstance(it, DistributedDataParallel)]
    wrapper_of = {id(getattr(it, "module", None)): it for it in ddps}
    wrappers = [wrapper_of[id(it)] for it in modules if id(it) in wrapper_of]
    return list({id(it): it for it in modules + wrappers}.values())


class BucketViews:
    """Under `gradient_as_bucket_view`, which gradients lie in DDP's buckets.

    DDP divides such a gradient by the number of ranks, but multiplies any other by the inverse.
    The two round differently, so a loaded gradient must lie where the saved one did.
    """

    def __init__(self, layers: Iterable[nn.Module]) -> None:
        ddps = (it for it in layers if isinstance(it, DistributedDataParallel))
        self._ddps = [it for it in ddps if it.gradient_as_bucket_view]

    def read(self) -> list[list[str]]:
        gradients = ({name: it.grad for name, it in ddp.named_parameters()} for ddp in self._ddps)
        return [
            [k for k, it in each.items() if it is not None and it._is_view()] for each in gradients
        ]

    def load(self, names: list[list[str]]) -> None:
        """All ranks call it, before the gradients are filled."""
        for ddp, its_names in zip(self._ddps, names, strict=True):
            has_hook = ddp._get_ddp_logging_data().get("comm_hook")  # which divides by itself
            if its_names and not has_hook:
                _move_into_buckets(ddp, [ddp.get_parameter(name) for name in its_names])


@torch.enable_grad()
def _move_into_buckets(ddp: DistributedDataParallel, parameters: list[nn.Parameter]) -> None:
    reducer = ddp.reducer
    if ddp.find_unused_parameters and not ddp.static_graph:  # so it never rebuilds its buckets
        reducer.prepare_for_forward()
        reducer.prepare_for_backward([total := sum(it.sum() for it in parameters)])
        torch.autograd.backward(total)
        return
    for parameter in parameters:
        parameter.grad = torch.zeros_like(parameter)
    reducer._push_all_rebuilt_params()
    reducer._rebuild_buckets()
    reducer._reset_state()  # so that it still learns the best order from the first pass


def let_static_graphs_begin_unsynced(layers: Iterable[nn.Module]) -> None:
    """A new DDP learns a static graph from its first pass, and asserts that the pass is synced.

    A resume may begin with any pass. So such a pass is synced, and its reduction is then undone.
    """
    for it in layers:
        is_static = isinstance(it, DistributedDataParallel) and it.static_graph
        if is_static and not it._static_graph_delay_allreduce_enqueued:
            _FirstPass(it)


class _FirstPass:
    """Its hooks remove themselves."""

    def __init__(self, ddp: DistributedDataParallel) -> None:
        self._own: dict[nn.Parameter, torch.Tensor] = {}  # gradients, before their reduction
        self._hooks = [ddp.register_forward_pre_hook(self._before)]

    @torch.compiler.disable
    def _before(self, ddp: DistributedDataParallel, *_: object) -> None:
        if torch.is_grad_enabled():
            self._remove_hooks()
            if not ddp.require_backward_grad_sync:
                ddp.require_backward_grad_sync = True
                self._hooks = [ddp.register_forward_hook(self._after)]

    @torch.compiler.disable
    def _after(self, ddp: DistributedDataParallel, *_: object) -> None:
        ddp.require_backward_grad_sync = ddp.require_forward_param_sync = False
        self._remove_hooks()
        trained = (it for it in ddp.parameters() if it.requires_grad)
        self._hooks = [it.register_post_accumulate_grad_hook(self._keep) for it in trained]

    def _keep(self, parameter: nn.Parameter) -> None:
        if not self._own:  # it runs after DDP's reduction, which has been queued already
            torch.autograd.Variable._execution_engine.queue_callback(self._put_back)
        self._own[parameter] = parameter.grad.clone()

    def _put_back(self) -> None:
        self._remove_hooks()
        while self._own:
            parameter, gradient = self._own.popitem()
            parameter.grad.copy_(gradient)

    def _remove_hooks(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()


class Reductions:
    """Tells whether these modules are midway through a reduction that spans several passes.

    FSDP then holds gradients in buffers of its own, and DDP a list of the parameters that were
    used. Neither can be loaded.
    """

    def __init__(self, layers: Iterable[nn.Module]) -> None:
        layers = list(layers)
        self._sharded = [it for it in layers if isinstance(it, FSDPModule)]
        self._is_unsynced: dict[int, bool] = {}
        for it in layers:
            if isinstance(it, DistributedDataParallel) and it.find_unused_parameters:
                it.register_forward_hook(_PassNoter(self._is_unsynced))

    @property
    def are_pending(self) -> bool:
        groups = (it for each in self._sharded for it in each._get_fsdp_state()._fsdp_param_groups)
        return any(self._is_unsynced.values()) or any(map(_holds_gradients, groups))


class _PassNoter:
    """A hook that can be copied and pickled with its module."""

    def __init__(self, is_unsynced: dict[int, bool]) -> None:
        self._is_unsynced = is_unsynced

    @torch.compiler.disable
    def __call__(self, module: DistributedDataParallel, *_: object) -> None:
        if torch.is_grad_enabled():
            self._is_unsynced[id(module)] = not module.require_backward_grad_sync


def _holds_gradients(group: Any) -> bool:
    whole = (getattr(it, "_unsharded_param", None) for it in group.fsdp_params)
    return (
        group._partial_reduce_output is not None
        or any(it.unsharded_accumulated_grad is not None for it in group.fsdp_params)
        or any(it is not None and it.grad is not None for it in whole)
    )


@contextmanager
def around_shape_passes(wrap: Callable[[], Any]) -> Iterator[None]:
    """Runs the pass by which a new pipeline finds its shapes inside the context `wrap()`."""
    kind, seen = schedules._PipelineSchedule, set[int]()
    initialize = kind._initialize_pp_stages

    def initialize_wrapped(schedule: Any, *given: Any, **named: Any) -> Any:
        if id(schedule) in seen:
            return initialize(schedule, *given, **named)
        seen.add(id(schedule))
        with wrap():
            return initialize(schedule, *given, **named)

    kind._initialize_pp_stages = initialize_wrapped
    try:
        yield
    finally:
        kind._initialize_pp_stages = initialize
