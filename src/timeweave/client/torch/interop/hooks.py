"""Extends the functions of PyTorch that serve only the backends built into it.

They are replaced as `torch` is imported, so that `from ... import` finds the new ones. For other
backends they do just what they did.
"""

from __future__ import annotations

import json
import pickle
from datetime import timedelta
from functools import partial, wraps
from types import SimpleNamespace
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

from timeweave.client.torch.options import NAME


def install() -> None:
    native: Any = torch._C._distributed_c10d
    stock_barrier, stock_set_timeout = c10d.monitored_barrier, c10d._set_pg_timeout
    stock_dump, stock_dump_json = native._dump_fr_trace, native._dump_fr_trace_json

    @wraps(stock_barrier)
    def monitored_barrier(
        group: Any = None, timeout: Any = None, wait_all_ranks: bool = False
    ) -> None:
        if ours := _ours(group):
            ours.monitored_barrier(timeout, wait_all_ranks)
        else:
            stock_barrier(group, timeout, wait_all_ranks)

    @wraps(stock_set_timeout)
    def set_timeout(timeout: timedelta, group: Any = None) -> None:
        if ours := _ours(group):
            ours.set_timeout(timeout)
        else:
            stock_set_timeout(timeout, group)

    @wraps(stock_dump)
    def dump(
        includeCollectives: bool | None = None,
        includeStackTraces: bool | None = None,
        onlyActive: bool | None = None,
    ) -> bytes:
        from timeweave.client.torch.interop import recorder

        stock = stock_dump(includeCollectives, includeStackTraces, onlyActive)
        if not recorder.logs:
            return stock
        wanted = includeCollectives is not False, includeStackTraces is not False, bool(onlyActive)
        return pickle.dumps(recorder.add_to(pickle.loads(stock), *wanted))

    @wraps(stock_dump_json)
    def dump_json(includeCollectives: bool | None = None, onlyActive: bool | None = None) -> bytes:
        from timeweave.client.torch.interop import recorder

        stock = stock_dump_json(includeCollectives, onlyActive)
        if not recorder.logs:
            return stock
        wanted = includeCollectives is not False, False, bool(onlyActive)
        return json.dumps(recorder.add_to(json.loads(stock), *wanted)).encode()

    dist.monitored_barrier = c10d.monitored_barrier = monitored_barrier
    c10d._set_pg_timeout = set_timeout
    native._dump_fr_trace, native._dump_fr_trace_json = dump, dump_json
    _extend_ddp()
    _extend_shrinking()
    if hasattr(native, "NanCheckHook"):
        _extend_nan_check(native.NanCheckHook)


def _extend_ddp() -> None:
    """Its C++ hook needs a future of C++ tensors, which Python cannot make. Its twin does not."""
    ddp: Any = torch.nn.parallel.DistributedDataParallel
    stock = ddp._register_builtin_comm_hook

    @wraps(stock)
    def register(self: Any, comm_hook_type: Any) -> None:
        if comm_hook_type == dist.BuiltinCommHookType.FP16_COMPRESS and _ours(self.process_group):
            from torch.distributed.algorithms.ddp_comm_hooks import default_hooks

            self.register_comm_hook(self.process_group, default_hooks.fp16_compress_hook)
        else:
            stock(self, comm_hook_type)

    ddp._register_builtin_comm_hook = register


def _extend_shrinking() -> None:
    """PyTorch would wrap the result of `shrink` in a process group, which ours already is."""
    stock = c10d._create_shrunk_process_group

    @wraps(stock)
    def create(new_backend: Any, remaining_ranks: list[int], metadata: Any, *rest: Any) -> Any:
        if not _ours(new_backend):
            return stock(new_backend, remaining_ranks, metadata, *rest)
        remaining_ranks[:] = new_backend._runner.global_ranks  # which its caller registers
        new_backend.setGroupName(metadata["new_group_name"])
        new_backend.setGroupDesc(f"{metadata['original_group_name']}:shrunk")
        return new_backend

    c10d._create_shrunk_process_group = create


def _extend_nan_check(kind: Any) -> None:
    stock = kind.attach

    def attach(pg: Any) -> Any:
        if not (pg is not None and _ours(pg)):
            return stock(pg)
        (checks := pg._runner.nan_checks).add(check := object())
        return SimpleNamespace(remove=partial(checks.discard, check))

    kind.attach = staticmethod(attach)


def _ours(group: Any) -> Any:
    """The process group that this argument stands for, if it is one of this backend."""
    group = dist.group.WORLD if group is None else group
    return group if isinstance(group, dist.ProcessGroup) and group.name() == NAME else None
