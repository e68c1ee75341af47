"""PyTorch's registry of the calls on each storage, which `wait_tensor` empties and waits for.

It has every functional collective, and any call in `allow_inflight_collective_as_graph_input_ctx`.
Python can look at it, or take a call out, only through `wait_tensor`. So when the backend does:

1. Its own calls are not waited for. Those that have not succeeded are put back, for the program.
2. It is on the program's thread, which would take a storage for ready while its calls are out.
"""

from __future__ import annotations

import os
import threading
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, NamedTuple

import torch
from torch import Tensor
from torch._C import _distributed_c10d as native

if TYPE_CHECKING:
    from timeweave.client.torch.work import Work


class _Entry(NamedTuple):
    tensor: Tensor
    thread: threading.Thread
    open: set[Work]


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
            _clear_after(tensor, [work])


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
    for storage in _due.copy() if _due else ():
        entry = _to_clear.get(storage)
        if entry and entry.thread is not threading.current_thread() and entry.thread.is_alive():
            continue
        _due.discard(storage)
        if entry and not entry.open:
            _to_clear.pop(storage, None)
            _look(entry.tensor)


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
    _clear_after(tensor, [work for work in works if not work.error])
    return works


def _clear_after(tensor: Tensor, works: list[Work]) -> None:
    if works:
        storage = torch._C._storage_id(tensor)
        known = entry.open if (entry := _to_clear.get(storage)) else set()
        known.update(works)
        _to_clear[storage] = _Entry(tensor.data, threading.current_thread(), known)
        for work in works:
            work.registered_on |= {storage}
            if work.has_ended:
                note_end(work)


def _stored(tensors: Iterable[Tensor]) -> list[Tensor]:
    return [tensor for tensor in tensors if tensor.layout is torch.strided]
