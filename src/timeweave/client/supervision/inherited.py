"""What all workers share because the program made it before `Job()`: files, connections and locks.

The first worker has them as the program left them. A later one must not find them as a killed
worker left them, with a file half read, an answer on its way or a lock taken.
"""

from __future__ import annotations

import ctypes
import errno
import fcntl
import gc
import io
import multiprocessing
import os
import select
import socket
import stat
import struct
import sys
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing import process, util
from multiprocessing.managers import BaseProxy
from multiprocessing.queues import Queue, SimpleQueue
from multiprocessing.synchronize import Lock, RLock, SemLock
from pathlib import Path
from typing import Any

from timeweave.errors import InputError

LOCK_S = 10.0  # for which another process may hold a lock, before a dead worker is taken to have it
LOOK_S = 0.01
TCP_COUNTS = struct.Struct("120x2Q")  # in `tcp_info`: the bytes acknowledged, and those received
OPENING = 1  # what a connection's opening counts for among the first
BUFFERED = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom
BROKEN = errno.EPIPE, errno.ENOTCONN, errno.EBADF  # the errors of a `_dead_end`
CUT = (
    "a resumed program cannot use a connection or a pipe from before Job(), since the killed "
    "worker may have left it in mid-request ({names}): open it inside the Job"
)

Traffic = tuple[int, ...] | None


class Inherited:
    """Make it just before the fork. It also writes what the program's files have buffered."""

    def __init__(self) -> None:
        objects = _find(*BUFFERED, SemLock, Queue, SimpleQueue, BaseProxy)
        for file in (it for it in objects if isinstance(it, BUFFERED)):
            with suppress(OSError, ValueError):
                file.flush()
        self._locks = {it: _value_of(it) for it in objects if isinstance(it, SemLock)}
        # A queue's reader holds its lock while it waits. A later worker cannot read that queue.
        self._readers_locks = {
            vars(it)["_rlock"] for it in objects if isinstance(it, Queue | SimpleQueue)
        }
        parent = multiprocessing.parent_process()
        self._is_alone = not (parent or _has_children())
        self._offsets: dict[int, int] = {}
        self._at_end: set[int] = set()  # writable files with nothing left to read, as logs are
        self._streams: dict[int, Traffic] = {}  # with what shows whether each has been used
        ends: dict[tuple[int, int], list[int]] = {}  # of pipes, by inode and access mode
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with suppress(OSError):
                status, flags = os.fstat(descriptor), fcntl.fcntl(descriptor, fcntl.F_GETFL)
                if stat.S_ISREG(status.st_mode) and _has_own_offset(descriptor, flags):
                    self._offsets[descriptor] = offset = os.lseek(descriptor, 0, os.SEEK_CUR)
                    if flags & os.O_RDWR and offset == status.st_size:
                        self._at_end.add(descriptor)
                elif stat.S_ISFIFO(status.st_mode) and descriptor > 2:
                    ends.setdefault((status.st_ino, flags & os.O_ACCMODE), []).append(descriptor)
                elif stat.S_ISSOCK(status.st_mode) and descriptor > 2 and _is_stream(descriptor):
                    self._streams[descriptor] = _traffic(descriptor)
        self._pipes: list[tuple[list[int], list[int]]] = []  # that only this process uses
        for (inode, mode), readers in ends.items():
            writers = ends.get((inode, os.O_WRONLY))
            if mode != os.O_RDONLY:
                continue
            if writers and self._is_alone and not _is_readable(readers[0]):
                self._pipes.append((readers, writers))
            else:
                self._streams |= dict.fromkeys(readers)
        for proxy in (it for it in objects if isinstance(it, BaseProxy)):
            if connection := getattr(
                vars(proxy)["_tls"], "connection", None
            ):  # `renew` connects it again
                self._streams.pop(connection.fileno(), None)
        for other in filter(None, [*multiprocessing.active_children(), parent]):
            self._streams.pop(other.sentinel, None)
        self._cut: list[str] = []

    def find_one_way(self) -> list[int]:
        """The connections that have been written to and have never answered, as a log's does."""
        counted = ((it, _traffic(it)) for it, first in self._streams.items() if first)
        return [it for it, now in counted if now and now[0] > OPENING and not now[1]]

    def renew(self, is_first: bool, is_trial: bool, one_way: Collection[int]) -> None:
        """In each new worker. Raises InputError for a lock that cannot be freed.

        `one_way` is what `find_one_way` gave when the worker's image was made.
        """
        for descriptor, offset in self._offsets.items():
            if descriptor in self._at_end and not is_trial:
                continue
            with suppress(OSError):  # forks share an offset, unless each opens the file itself
                flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & ~os.O_TMPFILE & ~os.O_NOFOLLOW
                _replace([descriptor], os.open(f"/proc/self/fd/{descriptor}", flags))
            with suppress(OSError):  # as for a file in /proc whose process has ended
                place = (0, os.SEEK_END) if descriptor in self._at_end else (offset, os.SEEK_SET)
                os.lseek(descriptor, *place)
        _adopt_children()
        if is_first:
            return
        for readers, writers in self._pipes:
            is_blocking = map(os.get_blocking, (readers[0], writers[0]))
            for descriptors, end, blocks in zip(
                (readers, writers), os.pipe(), is_blocking, strict=True
            ):
                os.set_blocking(end, blocks)
                _replace(descriptors, end)
        silent = set(one_way).intersection(self.find_one_way())
        for descriptor, traffic in self._streams.items():
            if descriptor not in silent and (traffic is None or traffic != _traffic(descriptor)):
                self._cut.append(_name(descriptor))
                _replace([descriptor], _dead_end(descriptor))
        for lock, value in () if is_trial else self._locks.items():
            self._free(lock, value)
        util._run_after_forkers()  # type: ignore[attr-defined]  # proxies and queues start afresh

    def blame(self, error: BaseException) -> InputError | None:
        """The likely cause of a resumed program's error, if that is a connection that was cut."""
        cause: BaseException | None = error
        while self._cut and cause:
            if any(os.strerror(it) in str(cause) for it in BROKEN):  # a library may only quote it
                return InputError(CUT.format(names=", ".join(self._cut)))
            cause = cause.__context__
        return None

    def _free(self, lock: SemLock, value: int) -> None:
        inner = lock._semlock  # type: ignore[attr-defined]
        if self._is_alone:
            while inner._get_value() > value and inner.acquire(False):
                pass
            for _ in range(value - inner._get_value()):  # Python lets only its holder release it
                ctypes.CDLL(None).sem_post(ctypes.c_void_p(inner.handle))
        elif value and isinstance(lock, Lock | RLock) and lock not in self._readers_locks:
            if not lock.acquire(timeout=LOCK_S):
                raise InputError(
                    "a multiprocessing lock from before Job() is still taken, perhaps by the "
                    "killed worker, and other processes share it: make them inside the Job"
                )
            lock.release()


def _find(*kinds: type) -> list[Any]:
    gc.unfreeze()  # or what the program has frozen would be missed
    objects = gc.get_objects()
    types = {it for it in set(map(type, objects)) if issubclass(it, kinds)}
    return [it for it in objects if type(it) in types]


def _value_of(lock: Any) -> int:
    return int(lock._semlock._get_value())


def _has_children() -> bool:
    """Besides the one that tracks `multiprocessing`'s resources."""
    tracker = getattr(
        sys.modules.get("multiprocessing.resource_tracker"), "_resource_tracker", None
    )
    return bool(children_of_this_process() - {getattr(tracker, "_pid", None)})


def children_of_this_process() -> set[int]:
    own, found = os.getpid(), set[int]()
    with suppress(FileNotFoundError):  # not every kernel has this list
        return set(map(int, Path(f"/proc/{own}/task/{own}/children").read_text().split()))
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            if int(path.read_bytes().rpartition(b")")[2].split()[1]) == own:
                found.add(int(path.parent.name))
    return found


def _adopt_children() -> None:
    """They are the supervisor's, which ends them. But the program may still wait for one."""
    children = process._children  # type: ignore[attr-defined]
    while children:
        child = children.pop()
        child._parent_pid, child._popen.poll = os.getpid(), partial(_poll, child._popen)


def _poll(child: Any, flag: int = os.WNOHANG) -> int | None:
    """Its exit code, which the kernel shows until the supervisor has waited for it."""
    while child.returncode is None:
        words = [b"Z", b"0"]
        with suppress(OSError):
            words = Path(f"/proc/{child.pid}/stat").read_bytes().rpartition(b")")[2].split()
        if words[0] == b"Z":
            child.returncode = os.waitstatus_to_exitcode(int(words[-1]))
        elif flag == os.WNOHANG:
            return None
        else:
            time.sleep(LOOK_S)
    return int(child.returncode)


def _has_own_offset(descriptor: int, flags: int) -> bool:
    """Whether a worker should read it from where `Job()` found it. A log is only written on."""
    if (mode := flags & os.O_ACCMODE) == os.O_RDONLY:
        return True
    is_locked = "lock:" in Path(f"/proc/self/fdinfo/{descriptor}").read_text()
    return mode == os.O_RDWR and descriptor > 2 and not is_locked


@contextmanager
def _borrowed(descriptor: int) -> Iterator[socket.socket]:
    blocks = os.get_blocking(descriptor)
    try:
        with socket.socket(fileno=os.dup(descriptor)) as it:
            yield it
    finally:
        os.set_blocking(descriptor, blocks)  # which a default timeout would have changed


def _is_stream(descriptor: int) -> bool:
    """Raises OSError unless it is connected. Two kinds hold no answers, and do not count:

    the pair by which an event loop wakes, and PyTorch's to the manager of its shared memory.
    """
    with _borrowed(descriptor) as it:
        if "torch-shm-dir" in str(it.getpeername()):
            return False
        is_pair = not (it.getpeername() or it.getsockname())
        return it.type == socket.SOCK_STREAM and not (is_pair and not os.get_blocking(descriptor))


def _traffic(descriptor: int) -> Traffic:
    """It changes with any use of a connection. None if the kernel keeps no count."""
    with suppress(OSError, struct.error), _borrowed(descriptor) as it:
        return TCP_COUNTS.unpack(
            it.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_COUNTS.size)
        )
    return None


def _is_readable(descriptor: int) -> bool:
    (poll := select.poll()).register(descriptor, select.POLLIN)
    return bool(poll.poll(0))


def _name(descriptor: int) -> str:
    with suppress(OSError), _borrowed(descriptor) as it:
        return f"descriptor {descriptor}, to {it.getpeername() or 'another process'}"
    return f"descriptor {descriptor}, a pipe"


def _dead_end(descriptor: int) -> int:
    """Any use of it raises, so a client that can connect again does, and no data seems to end."""
    if stat.S_ISFIFO(os.fstat(descriptor).st_mode):
        return os.open(os.devnull, os.O_WRONLY)
    return socket.socket(socket.AF_INET, socket.SOCK_STREAM).detach()


def _replace(descriptors: list[int], new: int) -> None:
    for descriptor in descriptors:
        os.dup2(new, descriptor, os.get_inheritable(descriptor))
    os.close(new)
