"""Makes the process group that PyTorch asks for."""

from __future__ import annotations

import weakref
from collections.abc import Mapping
from typing import Any

import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

from timeweave.client.buffers.arguments import RefusedCall
from timeweave.client.session.environment import read_timeout
from timeweave.client.torch.backend.devices import MixedProcessGroup
from timeweave.client.torch.backend.launching import launch
from timeweave.client.torch.backend.process_group import TimeweaveProcessGroup
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.interop import through_cpp
from timeweave.client.torch.interop.compiling import register_kernels
from timeweave.client.torch.options import NAME, Options, priority_in
from timeweave.errors import InputError

_kin = weakref.WeakKeyDictionary[dist.ProcessGroup, dict[Runner, str]]()  # by the default group


def create(options: Any, caller: Mapping[str, Any]) -> dist.ProcessGroup:
    """`caller` holds the variables of the function in PyTorch that builds process groups.

    That function stops at the first backend that is a whole process group, so this builds it all.
    """
    backends = caller["backend_config"].get_device_backend_map()
    others = {device: backend for device, backend in backends.items() if backend != NAME}
    if backends.get("cpu") != NAME:
        if not others:
            raise RefusedCall(f'the timeweave backend takes CPU tensors only: write "cpu:{NAME}"')
        return _group_of(others, options, options.store, caller)  # which refuses other devices

    register_kernels()
    through_cpp.install()
    world, ranks = dist.group.WORLD, options.global_ranks_in_group
    given = caller["backend_options"]
    silence_s = given.silence_s if isinstance(given, Options) else None
    priority, timeout_s = priority_in(given), _timeout_in(given)
    settings = options.timeout, silence_s, priority or 0
    if isinstance(given, Runner):  # of a `Job`
        runner, store = given, options.store
    elif getattr(options, "enable_reconfigure", False) and not others:
        runner, _ = launch(dist.HashStore(), 0, [0], *settings)
        runner.group.timeout_s = timeout_s or runner.group.timeout_s
        runner.group.abort("it was made with enable_reconfigure, and has not been reconfigured")
        return TimeweaveProcessGroup(runner, options.store, options.group_rank, options.group_size)
    elif ranks and isinstance(world, TimeweaveProcessGroup):
        part = world._runner.part(ranks, options.group_id, options.timeout, priority)
        assert part, "PyTorch asks only the members"
        runner, store = part, dist.PrefixStore(options.group_id, world.get_group_store())
    else:  # with no global ranks, it may reach beyond this process's world
        names = ranks or list(range(options.group_size))
        runner, store = launch(options.store, options.group_rank, names, *settings)
        if ranks and world:
            _join_others(runner, world, options.group_id)
    runner.group.timeout_s = timeout_s or runner.group.timeout_s
    if not others:
        return TimeweaveProcessGroup(runner, store)
    return MixedProcessGroup(runner, store, _group_of(others, options, store, caller))


def _join_others(runner: Runner, world: dist.ProcessGroup, name: str) -> None:
    """Under another backend's default group, each group is a launch. They pass on their losses."""
    if other := next(iter(_kin.get(world, {}).copy()), None):
        other.adopt(runner, name)
    else:
        _kin[world] = runner.kin


def _timeout_in(options: Any) -> float | None:
    """None if they give none. Raises RefusedCall for a bad one, before any rank has connected."""
    if not isinstance(options, Options) or options.timeout_s is None:
        return None
    try:
        return read_timeout(options.timeout_s)
    except InputError as error:
        raise RefusedCall(str(error)) from None


def _group_of(
    backends: Mapping[str, str], options: Any, store: dist.Store, caller: Mapping[str, Any]
) -> dist.ProcessGroup:
    """PyTorch's own process group for these devices' backends, under no name."""
    group, _ = c10d._new_process_group_helper(
        options.group_size,
        options.group_rank,
        options.global_ranks_in_group,
        ",".join(f"{device}:{backend}" for device, backend in backends.items()),
        store,
        f"{options.group_id}/rest",
        backend_options=None if isinstance(given := caller["backend_options"], Options) else given,
        timeout=options.timeout,
        device_id=caller["device_id"],
    )
    c10d._cleanup_process_group_global_state(group)
    return group
