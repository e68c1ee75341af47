"""PyTorch's registry of the calls on each storage, which `wait_tensor` empties and waits for.

It has every functional collective, and any call in `allow_inflight_collective_as_graph_input_ctx`.

1. The backend puts in a *stand-in* for a call, and takes out just that once the call has succeeded.
   Each thread has a registry of its own, so the same thread does this, at its next call or wait.
2. Only `wait_tensor` says what is there. The backend uses it only on an unawaited functional
   result, and on the program's thread, as Gloo does. Its own calls are then not waited for: those
   that have not succeeded are put back, for the program.
3. A failed call stays, so that its result raises. Once the program knows of the failure, a new call
   that writes to the same storage takes it out, or that call's wait would raise the old error.
"""

from __future__ import annotations

import contextlib
import threading
import warnings
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from datetime import timedelta
from functools import cache, partial
from typing import Any, NamedTuple, Protocol

import torch
from torch import Tensor
from torch._C import DispatchKey
from torch._C import _distributed_c10d as native
from torch.utils._python_dispatch import _pop_mode_temporarily

from timeweave.client.torch.ordering.operands import Operands


class Call(Protocol):
    """What the registry needs of a `Work`."""

    operands: Operands
    has_ended: bool
    error: Exception | None

    def wait(self, timeout: timedelta) -> bool: ...


class _Entry(NamedTuple):
    stand_in: native.Work
    held: list[Call]  # emptied once it has succeeded, as the stand-in may outlive its thread
    finished: deque[native.Work]  # its thread's


class _Thread(threading.local):
    look: tuple[int, list[Call]] | None = None  # at this storage, with the calls found so far

    def __init__(self) -> None:
        self.finished: deque[native.Work] = deque()  # stand-ins to take out


class _Carrier(Tensor):  # type: ignore[misc]
    """A call on it does nothing but return its `stand_in`, which PyTorch then registers.

    `_register_work` would register a wrapper, which nothing can take out by itself.
    """

    __torch_function__ = torch._C._disabled_torch_function_impl

    @classmethod
    def on(cls, tensor: Tensor, stand_in: native.Work) -> _Carrier:
        plain = torch.empty(0, dtype=torch.uint8, device="cpu")
        plain.set_(tensor.untyped_storage(), 0, (0,))
        carrier = Tensor._make_subclass(cls, plain)
        carrier.stand_in = stand_in
        return carrier

    @classmethod
    def __torch_dispatch__(cls, operator: Any, types: Any, args: Any, kwargs: Any = None) -> Any:
        return args[0][0].stand_in.boxed()


_thread = _Thread()
_entries: dict[Call, list[_Entry]] = {}  # of open calls
excused = weakref.WeakValueDictionary[int, Call]()  # by the storages that they were to write
_no_group = native.ProcessGroup(native.HashStore(), 0, 1)
is_on = native._allow_inflight_collective_as_graph_input


def register(work: Call, tensors: Iterable[Tensor]) -> None:
    """As PyTorch does for a backend that is written in C++."""
    if is_on():
        _put(work, _stored(tensors))


def makers(result: Any) -> list[Any]:
    """A functional result's calls that have yet to succeed. It waits for another backend's."""
    works = _look_at(result.elem)
    result.completed = not works
    return works


def note_excused(work: Call) -> None:
    """Rule 3."""
    for tensor in _stored(work.operands.outs):
        excused[torch._C._storage_id(tensor)] = work


def drop_excused(outs: Iterable[Tensor], is_kept: Callable[[Any], bool]) -> None:
    """Rule 3."""
    for tensor in _stored(outs):
        if excused.pop(torch._C._storage_id(tensor), None):
            _look_at(tensor, is_kept)


def _look_at(tensor: Tensor, is_kept: Callable[[Any], bool] = lambda _: True) -> list[Call]:
    """Rule 2."""
    outer, found = _thread.look, list[Call]()
    try:
        _thread.look = torch._C._storage_id(tensor), found
        with torch._C._DisableTorchDispatch():
            torch.ops._c10d_functional.wait_tensor(tensor)
    finally:
        _thread.look = outer
        unfinished = (work for work in dict.fromkeys(found) if not work.has_ended or work.error)
        works = list(filter(is_kept, unfinished))
        for work in works:
            _put(work, [tensor])
    return works


def is_only_looked_at(work: Call) -> bool:
    """Whether `work.wait()` is being called by rule 2."""
    if not (look := _thread.look):
        return False
    storage, found = look
    tensors = _stored(work.operands.outs + work.operands.datas)
    if is_there := storage in map(torch._C._storage_id, tensors):
        found.append(work)
    return is_there


def note_end(work: Call) -> None:
    """A failed call stays, so that `wait_tensor` raises."""
    for entry in _entries.pop(work, ()):
        _release(work, entry)


def clear_finished() -> None:
    if finished := _thread.finished:
        # A signal's handler may empty it too.
        with _registering(), _warning_once(), contextlib.suppress(IndexError):
            while True:
                finished.popleft().synchronize()


def _put(work: Call, tensors: list[Tensor]) -> None:
    if not tensors:
        return
    held = [work]
    entry = _Entry(native.PythonCallbackWork(partial(_wait, held)), held, _thread.finished)
    with _registering(), _only_subclasses():
        _spend_warning()
        carriers = [_Carrier.on(tensor, entry.stand_in) for tensor in tensors]
        _no_group.recv_anysource(carriers, 0)
    _entries.setdefault(work, []).append(entry)
    if work.has_ended:
        note_end(work)
        _release(work, entry)


def _wait(held: list[Call], timeout: timedelta) -> bool:
    return all(work.wait(timeout) for work in held.copy())


def _release(work: Call, entry: _Entry) -> None:
    if entry.held and not work.error:
        entry.held.clear()
        entry.finished.append(entry.stand_in)


@contextlib.contextmanager
def _registering() -> Iterator[None]:
    """Only then does PyTorch put a call in, or take it out."""
    before = is_on()
    try:
        native._set_allow_inflight_collective_as_graph_input(True)
        yield
    finally:
        native._set_allow_inflight_collective_as_graph_input(before)


@contextlib.contextmanager
def _only_subclasses() -> Iterator[None]:
    """The program's modes do not see a carrier's call, and its guards do not hide the carrier."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(torch._C.DisableTorchFunction())
        for _ in range(torch._C._len_torch_dispatch_stack()):
            stack.enter_context(_pop_mode_temporarily())
        stack.enter_context(torch._C._SetExcludeDispatchKeyGuard(DispatchKey.Python, False))
        yield


@contextlib.contextmanager
def _warning_once() -> Iterator[None]:
    """Whatever `set_warn_always` says."""
    is_always = torch.is_warn_always_enabled()
    try:
        if is_always:
            torch.set_warn_always(False)
        yield
    finally:
        if is_always:
            torch.set_warn_always(True)


@cache
def _spend_warning() -> None:
    """`synchronize` warns once that it is deprecated. Python can catch that inside `apply_`."""

    def warn(value: float) -> float:
        native.Work().synchronize()
        return value

    with _warning_once(), warnings.catch_warnings(action="ignore"):
        torch.zeros(1, device="cpu").apply_(warn)


def _stored(tensors: Iterable[Tensor]) -> list[Tensor]:
    return [it for it in tensors if it.layout is torch.strided and torch._C._has_storage(it)]
