"""A tensor's memory stays where it is while a call that uses it is open.

Trainers free a tensor by resizing its storage. So a storage's own methods that free or move its
memory first wait for the calls. Whatever PyTorch's C++ would resize, it refuses to: an open call's
storage only borrows its memory, from one that the program cannot reach.

Memory that numpy has viewed never moves, as in PyTorch. PyTorch notes that by making the storage
not resizable, which a borrowed or shared one is already. So `Tensor.numpy` notes it here too.

It takes no lock, which a signal's handler could interrupt.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterable, Sequence
from functools import update_wrapper, wraps
from itertools import compress, repeat
from operator import not_
from types import MethodType
from typing import Any, Protocol

import torch
from torch import Tensor, UntypedStorage

_CPU = torch.device("cpu")
_borrow = torch._C._construct_storage_from_data_pointer
_plain_resize, _plain_is_shared = UntypedStorage.resize_, UntypedStorage.is_shared
_plain_numpy = Tensor.numpy

Hold = tuple[
    UntypedStorage, UntypedStorage
]  # the second owns the first's memory if it is resizable


class Call(Protocol):
    holds: Sequence[Hold]

    def wait(self) -> object: ...


def _storage_of(tensor: Tensor) -> UntypedStorage | None:
    """None unless it has ordinary CPU memory of its own, as a plain subclass does."""
    if not (tensor.layout is torch.strided and tensor.is_cpu):
        return None
    if type(tensor) is Tensor:
        return tensor.untyped_storage()
    with torch._C.DisableTorchFunctionSubclass(), contextlib.suppress(RuntimeError):
        if (storage := tensor.untyped_storage()).data_ptr():
            return storage
    return None


def hold(call: Call, tensors: Iterable[Tensor]) -> None:
    call.holds = holds = [*call.holds]
    for tensor in tensors:
        if (storage := _storage_of(tensor)) is not None:
            holds.append((storage, owner := _borrow(storage.data_ptr(), _CPU, storage.nbytes())))
            vars(storage).setdefault("owners", [])  # that calls have left behind
            vars(storage).setdefault("calls", set()).add(call)
            if storage.resizable():  # the swap changes that too, and leaves the address as it is
                storage._swap_data_ptr_(owner)


def release(call: Call) -> None:
    """It may be repeated. The last call to end gives a storage its memory back."""
    for storage, owner in call.holds:
        calls, owners = vars(storage).get("calls", set()), vars(storage).get("owners", [])
        if owner.resizable():
            owners.append(owner)
        calls.discard(call)
        if hasattr(storage, "is_viewed"):  # it goes on borrowing, from an owner that it keeps
            continue
        # One call into C, so that no other call can begin between the tests and the swap.
        due = filter(UntypedStorage.resizable, compress(owners, map(not_, repeat(calls))))
        any(map(storage._swap_data_ptr_, due))
        for spent in [each for each in owners.copy() if not each.resizable()]:
            with contextlib.suppress(ValueError):
                owners.remove(spent)
    call.holds = ()


def _is_shared(storage: UntypedStorage) -> bool:
    holds = [each for call in list(getattr(storage, "calls", ())) for each in call.holds]
    owners = [owner for held, owner in holds if held is storage] + getattr(storage, "owners", [])
    return any(map(_plain_is_shared, [*owners, storage]))


def _after_calls(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    def waiting(storage: UntypedStorage, *given: Any, **named: Any) -> Any:
        for call in list(getattr(storage, "calls", ())):
            call.wait()
        return method(storage, *given, **named)

    return waiting


def allow_resizing(storage: UntypedStorage) -> None:
    """For one whose memory is a lease. It gets ordinary memory when it is resized."""
    storage.is_leased = True


def _resize(storage: UntypedStorage, size: int) -> UntypedStorage:
    if hasattr(storage, "is_leased") and not (storage.resizable() or hasattr(storage, "is_viewed")):
        if size == storage.nbytes():
            return storage
        storage._swap_data_ptr_(borrowed := UntypedStorage(0, device=_CPU))
        _plain_resize(storage, size)
        if kept := min(size, borrowed.nbytes()):
            storage[:kept].copy_(borrowed[:kept])
    return _plain_resize(storage, size)


def _resize_compiled(tensor: Tensor, size: int) -> None:
    tensor.untyped_storage().resize_(size)


class _Numpy:
    """`Tensor.numpy`. It equals the plain method, which a table of overrides may hold."""

    def __init__(self) -> None:
        update_wrapper(self, _plain_numpy)

    def __call__(self, tensor: Tensor, *given: Any, **named: Any) -> Any:
        if torch.compiler.is_dynamo_compiling():  # which knows the method by its name
            return tensor.numpy(*given, **named)
        array = _plain_numpy(tensor, *given, **named)
        if isinstance(base := getattr(array, "base", None), Tensor):
            base.untyped_storage().is_viewed = True
        return array

    def __get__(self, tensor: Tensor | None, _: object = None) -> Any:
        return self if tensor is None else MethodType(self, tensor)

    def __eq__(self, other: object) -> bool:
        return other is self or other is _plain_numpy

    def __hash__(self) -> int:
        return hash(_plain_numpy)

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (Tensor, "numpy")


_kernels = torch.library.Library("inductor", "IMPL")  # they last as long as it does
_kernels.impl("resize_storage_bytes_", _resize_compiled, "CPU")
Tensor.numpy = _Numpy()
UntypedStorage.resize_ = _after_calls(_resize)
UntypedStorage.is_shared = _is_shared
for _name in ("_share_fd_cpu_", "_share_filename_cpu_"):  # of `share_memory_`, and of queues
    setattr(UntypedStorage, _name, _after_calls(getattr(UntypedStorage, _name)))
