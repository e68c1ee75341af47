"""Shows calls in `torch.profiler`, and in the dumps of PyTorch's flight recorder.

The flight recorder takes entries from C++ only, so this module keeps its own and adds them to each
dump. An entry is kept raw, and is spelled out only then.
"""

from __future__ import annotations

import itertools
import os
import sys
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from operator import attrgetter
from types import CodeType, FrameType
from typing import Any

import torch
from torch import Tensor
from torch.autograd import profiler

from timeweave.client.torch.options import NAME

MAX_FRAMES = 16
FIRST_GROUP_ID = 1 << 16  # clear of the numbers that PyTorch gives its own backends' groups
# PyTorch's analyser has other names for these, and it reads only its own backends' entries.
ANALYSED_AS = {"recvAnySource": "recv", "sparse_all_reduce": "all_reduce"}
ANALYSED_AS |= {"dispatch": "all_to_all", "combine": "all_to_all"}
ANALYSED_BACKEND = "gloo"

_form_of = attrgetter("shape", "dtype")
_OWN_FOLDER = os.path.dirname(os.path.dirname(__file__))
_capacity = os.environ.get("TORCH_FR_BUFFER_SIZE") or os.environ.get("TORCH_NCCL_TRACE_BUFFER_SIZE")
_entries: deque[Entry] = deque(maxlen=max(int(_capacity or 2000), 0))
_record_ids, _group_ids = itertools.count(), itertools.count(FIRST_GROUP_ID)
_open_spans: dict[torch.futures.Future, threading.RLock] = {}  # with a lock for ending each
_spans_lock = threading.RLock()  # only the program's threads take it
logs: weakref.WeakSet[Log] = weakref.WeakSet()


@dataclass(slots=True)
class Entry:
    log: Log
    number: int
    name: str
    peers: str  # of a send or a receive
    sequence: tuple[int, int]  # how many collectives and messages the group has seen
    timeout: timedelta
    thread: threading.Thread
    created_ns: int
    span: torch.futures.Future | None  # the profiler's event ends with it
    completed_ns: int | None = None
    retired: bool = False
    outs: Sequence[tuple[torch.Size, torch.dtype]] = ()
    datas: Sequence[tuple[torch.Size, torch.dtype]] = ()
    stack: Sequence[tuple[CodeType, int]] = ()

    def describe(self, outs: Sequence[Tensor], datas: Sequence[Tensor]) -> None:
        """It is slow, so a collective does it while its agent is already at work."""
        self.outs, self.datas = list(map(_form_of, outs)), list(map(_form_of, datas))
        if _entries.maxlen:
            self.stack = _stack(sys._getframe(2))

    def end(self, failed: bool) -> None:
        self.retired = True
        if not failed:
            self.completed_ns = time.time_ns()
            if not self.peers:
                self.log.completed = self.sequence[0]
        if self.span:
            _end_span(self.span, wait=False)
            self.span = None

    def spelled_out(self, with_stack: bool) -> dict[str, Any]:
        kind = ANALYSED_AS.get(self.name, self.name)
        origin = f"({NAME})" if kind == self.name else f"({NAME}.{self.name})"
        entry = {
            "backend": NAME,
            "record_id": self.number,
            "pg_id": self.log.id,
            "process_group": (self.log.name, self.log.description),
            "thread_name": self.thread.name,
            "thread_id": str(self.thread.ident),
            "collective_seq_id": self.sequence[0],
            "p2p_seq_id": self.sequence[1],
            "op_id": sum(self.sequence),
            "profiling_name": f"{ANALYSED_BACKEND}:{kind} {self.peers or origin}",
            "time_created_ns": self.created_ns,
            "state": "completed" if self.completed_ns else "started",
            "time_discovered_started_ns": self.created_ns,
            "time_discovered_completed_ns": self.completed_ns,
            "retired": self.retired,
            "timeout_ms": self.timeout // timedelta(milliseconds=1),
            "is_p2p": bool(self.peers),
        }
        for side, tensors in (
            ("input", self.datas or self.outs),
            ("output", self.outs or self.datas),
        ):
            sizes = [list(shape) for shape, _ in tensors]
            if len(tensors) == len(self.log.ranks) > 1 and len(set(tensors)) == 1:
                sizes, tensors = [[len(sizes), *sizes[0]]], tensors[:1]  # as the analyser counts
            entry[f"{side}_sizes"] = sizes
            entry[f"{side}_dtypes"] = [_scalar_type(dtype) for _, dtype in tensors]
        if with_stack:
            entry["frames"] = [_frame(*frame) for frame in self.stack]
        return entry


class Log:
    """The records of one process group."""

    def __init__(self, ranks: list[int]) -> None:
        self.id, self.ranks = next(_group_ids), ranks
        self.name = self.description = ""
        self.collectives = self.messages = 0
        self.completed = -1
        logs.add(self)

    def record(
        self,
        name: str,
        tensors: Sequence[Tensor],
        timeout: timedelta,
        thread: threading.Thread,
        peers: str = "",
    ) -> Entry:
        if peers:
            self.messages += 1
        else:
            self.collectives += 1
        entry = Entry(
            self,
            next(_record_ids),
            name,
            peers,
            (self.collectives, self.messages),
            timeout,
            thread,
            time.time_ns(),
            _span(name, tensors) if profiler._is_profiler_enabled else None,
        )
        _entries.append(entry)
        return entry


def add_to(
    dump: dict[str, Any], with_entries: bool, with_stacks: bool, only_active: bool
) -> dict[str, Any]:
    for log in list(logs):
        config = {"name": log.name, "desc": log.description, "ranks": str(log.ranks)}
        dump.setdefault("pg_config", {})[log.name] = config
        dump.setdefault("pg_status", {})[str(log.id)] = {
            "last_enqueued_collective": log.collectives,
            "last_started_collective": log.collectives,
            "last_completed_collective": log.completed,
        }
    if with_entries:
        wanted = [entry for entry in _entries.copy() if not (only_active and entry.completed_ns)]
        entries = [*dump.get("entries", ()), *(entry.spelled_out(with_stacks) for entry in wanted)]
        dump["entries"] = sorted(entries, key=lambda entry: entry["time_created_ns"])
    return dump


def _span(name: str, tensors: Sequence[Tensor]) -> torch.futures.Future:
    future = torch.futures.Future()
    with _spans_lock:
        event = torch.autograd._record_function_with_args_enter(f"{NAME}:{name}", *tensors)
        torch.ops.profiler._call_end_callbacks_on_jit_fut._RecordFunction(event, future)
        _open_spans[future] = threading.RLock()
    return future


def _end_span(span: torch.futures.Future, wait: bool) -> None:
    """The profiler lets an event overlap others if another thread ends it."""
    if (lock := _open_spans.get(span)) and lock.acquire(blocking=wait):
        try:
            if not span.done():
                ending = threading.Thread(target=span.set_result, args=[None])
                ending.start()
                ending.join()
            _open_spans.pop(span, None)
        finally:
            lock.release()


def _stop_profiler(stock: Callable[[], Any] = profiler._disable_profiler) -> Any:
    """It frees its events, so one that ended later would write into whatever is there by then."""
    with _spans_lock:
        for span in _open_spans.copy():
            _end_span(span, wait=True)
        return stock()


profiler._disable_profiler = _stop_profiler


def _stack(frame: FrameType | None) -> list[tuple[CodeType, int]]:
    """From the program's own frames on."""
    while frame and frame.f_code.co_filename.startswith(_OWN_FOLDER):
        frame = frame.f_back
    stack = []
    for _ in range(MAX_FRAMES):
        if frame is None:
            break
        stack.append((frame.f_code, frame.f_lasti))
        frame = frame.f_back
    return stack


def _frame(code: CodeType, offset: int) -> dict[str, Any]:
    lines = (line for start, end, line in code.co_lines() if start <= offset < end)
    return {"name": code.co_name, "filename": code.co_filename, "line": next(lines, None) or 0}


def _scalar_type(dtype: torch.dtype) -> str:
    """`Float`, as C++ names it."""
    return torch.empty(0, dtype=dtype, device="cpu").type()[len("torch.") : -len("Tensor")]
