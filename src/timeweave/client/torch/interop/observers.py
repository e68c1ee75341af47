"""A group's pre and post hooks, which PyTorch 2.14 runs in the dispatcher that is bypassed here."""

from __future__ import annotations

import itertools
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import torch

from timeweave.client.torch.ordering.operands import Tensors
from timeweave.client.torch.ordering.work import Work

Hook = Callable[[Any], object]

_IN_PLACE = frozenset({"all_reduce", "sparse_all_reduce", "reduce", "broadcast"})
_KINDS = {"sparse_all_reduce": "ALLREDUCE", "reduce_scatter": "REDUCE_SCATTER"}


class Observers:
    """A hook gets the fields of `PreHookArgs` or `PostHookArgs`, which only C++ can fill in."""

    def __init__(self) -> None:
        self.before: dict[int, Hook] = {}
        self.after: dict[int, Hook] = {}
        self._numbers = itertools.count()

    def around(
        self,
        name: str,
        outs: Tensors,
        datas: Tensors,
        is_async: bool,
        root: int,
        call: Callable[[], Work],
    ) -> Work:
        native: Any = torch._C._distributed_c10d
        kind = getattr(native.HookOpName, _KINDS.get(name) or name.replace("_", "").upper())
        both = {"name": kind, "async_op": is_async, "op_id": next(self._numbers)}
        sides = {"input_tensors": list(datas), "output_tensors": list(outs)}
        if name in _IN_PLACE:
            sides["output_tensors"] = []
        for hook in list(self.before.values()):
            hook(SimpleNamespace(root=root, **sides, **both))
        work = call()
        for hook in list(self.after.values()):
            hook(SimpleNamespace(work=work, **both))
        return work
