"""A tensor's memory stays where it is while a call that uses it is open.

Trainers free a tensor by resizing its storage. So a storage's own methods that free or move its
memory first wait for the calls. Whatever PyTorch's C++ would resize, it refuses to: an open call's
storage only borrows its memory, from one that the program cannot reach.
"""

from __future__ import annotations

import os
import threading
from collections.abc import Callable, Iterable, Sequence
from functools import wraps
from typing import Any, Protocol

import torch
from torch import Tensor, UntypedStorage

_CPU = torch.device("cpu")
_borrow = torch._C._construct_storage_from_data_pointer
_plain_resize, _plain_is_shared = UntypedStorage.resize_, UntypedStorage.is_shared


class Call(Protocol):
    storages: Sequence[UntypedStorage]

    def wait(self) -> object: ...


_lock = threading.RLock()
_calls: dict[UntypedStorage, set[Call]] = {}
_owners: dict[UntypedStorage, UntypedStorage] = {}


def hold(call: Call, tensors: Iterable[Tensor]) -> None:
    dense = (each for each in tensors if type(each) is Tensor and each.layout is torch.strided)
    call.storages = [each.untyped_storage() for each in dense if each.is_cpu]
    with _lock:
        for storage in call.storages:
            _calls.setdefault(storage, set()).add(call)
            if storage.resizable():
                borrowed = _borrow(storage.data_ptr(), _CPU, storage.nbytes())
                # It also swaps whether each is resizable. Other threads see one address throughout.
                storage._swap_data_ptr_(_owners.setdefault(storage, borrowed))


def release(call: Call) -> None:
    with _lock:
        for storage in call.storages:
            (calls := _calls.get(storage, set())).discard(call)
            if not calls:
                _give_back(storage)
        call.storages = ()


def _give_back(storage: UntypedStorage) -> None:
    """An interruption between any two lines leaves the memory with an owner."""
    if (owner := _owners.get(storage)) is not None and owner.resizable():
        storage._swap_data_ptr_(owner)
    _owners.pop(storage, None)
    _calls.pop(storage, None)


def _forget_calls() -> None:
    """They never end in a forked child."""
    _lock._at_fork_reinit()  # type: ignore[attr-defined]
    for storage in list(_calls):
        _give_back(storage)


def _after_calls(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    def waiting(storage: UntypedStorage, *given: Any, **named: Any) -> Any:
        for call in list(_calls.get(storage, ())):
            call.wait()
        return method(storage, *given, **named)

    return waiting


def allow_resizing(storage: UntypedStorage) -> None:
    """For one whose memory is a lease. It gets ordinary memory when it is resized."""
    storage.is_leased = True


def _resize(storage: UntypedStorage, size: int) -> UntypedStorage:
    if hasattr(storage, "is_leased") and not storage.resizable():
        if size == storage.nbytes():
            return storage
        storage._swap_data_ptr_(borrowed := UntypedStorage(0, device=_CPU))
        _plain_resize(storage, size)
        if kept := min(size, borrowed.nbytes()):
            storage[:kept].copy_(borrowed[:kept])
    return _plain_resize(storage, size)


os.register_at_fork(after_in_child=_forget_calls)
UntypedStorage.resize_ = _after_calls(_resize)
UntypedStorage.is_shared = lambda storage: _plain_is_shared(_owners.get(storage, storage))
for _name in ("_share_fd_cpu_", "_share_filename_cpu_"):  # of `share_memory_`, and of queues
    setattr(UntypedStorage, _name, _after_calls(getattr(UntypedStorage, _name)))
