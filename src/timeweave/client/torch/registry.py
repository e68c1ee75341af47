"""PyTorch's registry of the calls on each storage, which `wait_tensor` empties and waits for.

It has every functional collective, and any call in `allow_inflight_collective_as_graph_input_ctx`.
Python can look at it, or take a call out, only through `wait_tensor`. So when the backend does:

1. Its own calls are not waited for. Those that have not succeeded are put back, for the program.
2. It is on the program's thread, which would take a storage for ready while its calls are out.
3. Another backend's calls would be waited for. So a storage that the program may have given to one
   is cleared only once the registry has no more calls than were put there from here.
"""

from __future__ import annotations

import os
import threading
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, NamedTuple

import torch
from torch import Tensor
from torch._C import _distributed_c10d as native
from torch.distributed.distributed_c10d import _world

from timeweave.client.torch import NAME

if TYPE_CHECKING:
    from timeweave.client.torch.work import Work

MAX_KEPT_CALLS = 128  # finished ones, by rule 3. Gloo leaves its messages there for good


class _Entry(NamedTuple):
    tensor: Tensor
    thread: threading.Thread
    open: set[Work]
    size: int  # how many were put there
    may_be_shared: bool


class _Thread(threading.local):
    look: tuple[int, list[Work]] | None = None  # at this storage, with the calls found so far


_thread = _Thread()
_to_clear: dict[int, _Entry] = {}  # by storage. The program may never wait for them
_due: set[int] = set()  # the storages among them on which a last call has ended
os.register_at_fork(after_in_child=_to_clear.clear)


def register(work: Work, tensors: Iterable[Tensor]) -> None:
    """As PyTorch does for a backend that is written in C++."""
    if native._allow_inflight_collective_as_graph_input():
        for tensor in _stored(tensors):
            native._register_work(tensor, work)
            _clear_after(tensor, [work], adds=True)


def makers(result: Any) -> list[Work]:
    """A functional result's calls that have yet to succeed. It waits for another backend's."""
    works = _look(result.elem)
    result.completed = not works
    return works


def is_only_looked_at(work: Work) -> bool:
    """Whether `work.wait()` is being called by rule 1."""
    if not (look := _thread.look):
        return False
    storage, found = look
    tensors = _stored(work.operands.outs + work.operands.datas)
    if is_there := storage in map(torch._C._storage_id, tensors):
        found.append(work)
    return is_there


def note_end(work: Work) -> None:
    for storage in work.registered_on:
        if entry := _to_clear.get(storage):
            entry.open.discard(work)
            if not entry.open:
                _due.add(storage)


def clear_finished() -> None:
    """The registry would keep them, and their tensors, for good."""
    if not _due:
        return
    has_strangers = _has_strangers()
    for storage in _due.copy():
        entry = _to_clear.get(storage)
        if entry and entry.thread is not threading.current_thread() and entry.thread.is_alive():
            continue
        if entry and entry.may_be_shared and has_strangers:
            continue
        _due.discard(storage)
        if entry and not entry.open:
            _to_clear.pop(storage, None)
            _look(entry.tensor)


def _has_strangers() -> bool:
    """Rule 3. Each thread has a registry of its own."""
    others = (group for group in list(_world.pg_map) if group.name() != NAME)
    if not any(torch.device("cpu") in group._device_types for group in others):
        return False
    thread = threading.current_thread()
    entries = [entry for entry in _to_clear.copy().values() if entry.thread is thread]
    if sum(entry.size for entry in entries if not entry.open) > MAX_KEPT_CALLS:
        return False
    return bool(native._get_work_registry_size() > sum(entry.size for entry in entries))


def _look(tensor: Tensor) -> list[Work]:
    outer, found = _thread.look, list["Work"]()
    try:
        _thread.look = torch._C._storage_id(tensor), found
        with torch._C._DisableTorchDispatch():
            torch.ops._c10d_functional.wait_tensor(tensor)
    finally:
        _thread.look = outer
        works = [work for work in dict.fromkeys(found) if not work.has_ended or work.error]
        for work in works:
            native._register_work(tensor, work)
    _clear_after(tensor, [work for work in works if not work.error], adds=False)
    return works


def _clear_after(tensor: Tensor, works: list[Work], adds: bool) -> None:
    """They have been added to the storage's calls, or else put back in place of them all."""
    if works:
        storage = torch._C._storage_id(tensor)
        entry = _to_clear.get(storage)
        known, size = (entry.open, entry.size * adds) if entry else (set(), 0)
        known.update(works)
        thread, is_shared = threading.current_thread(), adds or bool(entry and entry.may_be_shared)
        _to_clear[storage] = _Entry(tensor.data, thread, known, size + len(works), is_shared)
        for work in works:
            work.registered_on |= {storage}
            if work.has_ended:
                note_end(work)


def _stored(tensors: Iterable[Tensor]) -> list[Tensor]:
    return [tensor for tensor in tensors if tensor.layout is torch.strided]
