"""A process group for a device string such as "cpu:timeweave,cuda:nccl"."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any

import torch
import torch.distributed as dist

from timeweave.client.torch.backend.durations import Duration
from timeweave.client.torch.backend.process_group import TENSOR_CALLS, TimeweaveProcessGroup
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.interop.compiling import never_compiled


class MixedProcessGroup(TimeweaveProcessGroup):
    """Calls on tensors of other devices go to `rest`, a process group of their backends."""

    supports_shrinking = supports_reconfigure = False

    def __init__(self, runner: Runner, store: dist.Store, rest: dist.ProcessGroup) -> None:
        super().__init__(runner, store)
        self._rest = rest
        backends = dist.Backend.backend_type_map
        for device in rest._device_types:
            backend = rest._get_backend(device)
            self._register_backend(device, backends.get(backend.name(), self.CUSTOM), backend)

    def set_timeout(self, timeout: Duration) -> None:
        super().set_timeout(timeout)
        self._rest.set_timeout(timeout)

    def split_group(self, ranks: Sequence[int], *given: Any, **named: Any) -> Any:
        ours = super().split_group(ranks, *given, **named)
        rest = self._rest.split_group(ranks, *given, **named)
        return ours and MixedProcessGroup(ours._runner, ours.get_group_store(), rest)

    def abort(self) -> None:
        super().abort()
        self._rest.abort()

    def shutdown(self) -> None:
        super().shutdown()
        self._rest.shutdown()


def _on_other_device(value: Any) -> bool:
    if isinstance(value, list | tuple):
        return any(map(_on_other_device, value))
    return isinstance(value, torch.Tensor) and not value.is_cpu


def _by_device(name: str) -> Callable[..., Any]:
    ours = getattr(TimeweaveProcessGroup, name)

    def call(self: MixedProcessGroup, *arguments: Any, **keywords: Any) -> Any:
        if _on_other_device([*arguments, *keywords.values()]):
            return getattr(self._rest, name)(*arguments, **keywords)
        return ours(self, *arguments, **keywords)

    return call


for _name in TENSOR_CALLS:
    setattr(MixedProcessGroup, _name, _by_device(_name))
never_compiled(MixedProcessGroup)
