"""What this process may use of its machine, and the system calls that some Pythons leave out."""

import _thread
import contextlib
import ctypes
import os
import re
import resource
import signal
import socket
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

QUICKLY_FREED_BYTES = 16 << 20  # the kernel takes about a millisecond over so much
_MEMORY_FILES = {"": ("max", "current"), "memory": ("limit_in_bytes", "usage_in_bytes")}
_MFD_CLOEXEC = _PR_SET_PDEATHSIG = 1
_SYS_PIDFD_OPEN = 434  # the same on every architecture; glibc wraps it only from 2.36

_libc = ctypes.CDLL(None, use_errno=True)
_prctl = _libc.prctl  # looked up now: just after a fork, the loader's lock may be held


def cores() -> int:
    """Those that it may run on, which in a container or a Slurm job can be few of all."""
    return len(os.sched_getaffinity(0))


def peak_private_bytes(pid: int) -> int:
    """The most memory that a process has had, less what it now shares. Raises OSError, KeyError."""
    with open(f"/proc/{pid}/status") as lines:
        status = {key: value.split() for key, _, value in (line.partition(":") for line in lines)}
    return 1024 * (int(status["VmHWM"][0]) - int(status["RssShmem"][0]))


class MemoryGroup(NamedTuple):
    """The files of a control group that counts this process's memory."""

    limit: Path
    usage: Path
    statistics: Path
    may_swap: bool


def memory_groups(root: Path = Path("/")) -> list[MemoryGroup]:
    """Its own and all that enclose it, of either version. A container sees its own as the top."""

    def read(path: Path) -> str:
        with contextlib.suppress(OSError):
            return path.read_text().strip()
        return ""

    groups = []
    has_swap = bool(re.search(r"SwapTotal:\s*[1-9]", read(root / "proc/meminfo")))
    for kind, path in re.findall(r"^\d+:(|memory):/(.*)", read(root / "proc/self/cgroup"), re.M):
        folders = [root / "sys/fs/cgroup" / kind / it for it in (path, *Path(path).parents)]
        # In version 2, a group's limit on swap holds for all below it.
        is_allowed = has_swap and all(read(it / "memory.swap.max") != "0" for it in folders)
        for folder in folders:
            limit, usage = (folder / f"memory.{name}" for name in _MEMORY_FILES[kind])
            files = limit, usage, folder / "memory.stat"
            if all(map(read, files)):  # a sandbox may offer only some
                # Version 1 has one limit for memory and swap together.
                has_room = read(folder / "memory.memsw.limit_in_bytes") != read(limit)
                may_swap = is_allowed and has_room and read(folder / "memory.swappiness") != "0"
                groups.append(MemoryGroup(*files, may_swap))
    return groups


def allow_many_files() -> None:
    """Raise the limit on open files as far as is allowed."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def free_aside(length: int, free: Callable[..., object], *arguments: object) -> None:
    """On another thread, if so many bytes are slow to free. It takes no lock, for finalizers."""
    if length > QUICKLY_FREED_BYTES:
        with contextlib.suppress(RuntimeError):  # there is no thread to be had
            _thread.start_new_thread(free, arguments)
            return
    free(*arguments)


def die_with_parent(parent_pid: int) -> None:
    """Call it in the child. A parent that has died already sends no signal, so look."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def host_name() -> str:
    """This machine's name in the topology, on which its agent and its ranks must agree."""
    return os.environ.get("TIMEWEAVE_HOST") or socket.gethostname().partition(".")[0]


def memory_file(name: str, flags: int = 0) -> int:
    """`memfd_create`, closed on exec. conda-forge builds Python without it. Raises OSError."""
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC | flags))


def process_descriptor(pid: int) -> int:
    """`pidfd_open`: readable once the process has ended. Raises ProcessLookupError."""
    return _checked(_libc.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))))


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
