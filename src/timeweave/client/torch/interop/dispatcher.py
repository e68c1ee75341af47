"""What PyTorch's dispatcher and bindings do for a call on a backend that is written in C++."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import torch
from torch import Tensor
from torch._subclasses import FakeTensor

from timeweave.client.torch.ordering.work import Work
from timeweave.errors import InputError

Swap = Callable[[Sequence[Tensor]], list[Tensor]]

_PROXY = torch._C._TorchDispatchModeKey.PROXY
_numbers = itertools.count()
_waiting: dict[int, Callable[[list[Tensor]], None]] = {}

_library = torch.library.Library("timeweave", "FRAGMENT")
_library.define("unwrap(Tensor[] tensors, int call) -> ()")
_library.impl("unwrap", lambda tensors, call: _waiting[call](tensors), "CPU")
_library.impl("unwrap", lambda tensors, call: None, "Meta")


def refuse_tracing() -> None:
    """A tracer would record no call, and its graph would go on without the other ranks' data."""
    if torch._C._is_tracing() or torch._C._get_dispatch_mode(_PROXY) is not None:
        raise InputError("it cannot be traced: use torch.compile")


def is_wrapped(tensors: Iterable[Any]) -> bool:
    """Whether any has no memory of its own, as inside `torch.func` or in a wrapper subclass."""
    transforming = torch._C._are_functorch_transforms_active()
    for tensor in tensors:
        if type(tensor) is Tensor and tensor.is_cpu and not transforming:
            continue
        if not isinstance(tensor, Tensor):
            return False
        if isinstance(tensor, FakeTensor):
            raise InputError("its tensors are fake")
        if transforming or tensor.is_meta:
            return True
        if (
            type(tensor).__torch_dispatch__ is not Tensor.__torch_dispatch__
            and not hasattr(tensor, "trigger_wait")
            and not tensor.data_ptr()
        ):
            return True
    return False


def unwrapped(tensors: Iterable[Tensor], call: Callable[[Swap], Work]) -> list[Work]:
    """Make the call on what these wrap: not at all if they are meta tensors, and twice for pairs.

    It is given a function that swaps the caller's tensors for those.
    """
    distinct, number, works = {id(tensor): tensor for tensor in tensors}, next(_numbers), []

    def kernel(plain: list[Tensor]) -> None:
        inner = dict(zip(distinct, plain, strict=True))
        works.append(call(lambda some: [inner[id(tensor)] for tensor in some]))

    _waiting[number] = kernel
    try:
        with torch.no_grad():
            torch.ops.timeweave.unwrap(list(distinct.values()), number)
    finally:
        del _waiting[number]
    return works
