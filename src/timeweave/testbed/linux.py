"""Namespaces and the few system calls that Python 3.11 does not wrap."""

from __future__ import annotations

import ctypes
import gc
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path

from timeweave.errors import TimeweaveError
from timeweave.machine import cores, memory_file
from timeweave.remote.boot import BOOT_ID

NEW_MOUNTS, NEW_USER, NEW_PIDS, NEW_NETWORK = 0x20000, 0x10000000, 0x20000000, 0x40000000
_SET_DEATH_SIGNAL, _SET_NAME = 1, 15
_BIND = 0x1000
_PRIVATE_TREE, _NO_SUID_DEV_EXEC = 0x44000, 0xE
_PACKAGES = {
    "ip": "iproute2",
    "tc": "iproute2",
    "nft": "nftables",
    "nsenter": "util-linux",
    "setpriv": "util-linux",
}

_libc = ctypes.CDLL(None, use_errno=True)


class CannotShape(TimeweaveError):
    """This machine lacks something that shaped links need."""


def _call(name: str, *arguments: object) -> None:
    if getattr(_libc, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def program(name: str) -> str:
    """The path of a system program: on PATH, in sbin, or beside Python, where set-up puts it."""
    others = "/usr/sbin", "/sbin", "/usr/bin", "/bin", str(Path(sys.executable).parent)
    found = shutil.which(name, path=os.pathsep.join((*os.get_exec_path(), *others)))
    if found is None:
        raise CannotShape(f"the program `{name}` is missing (Debian's package {_PACKAGES[name]})")
    return found


def isolate() -> None:
    """Give this process a network of its own, and its future children a pid namespace.

    The first child becomes that namespace's init: when it ends, the kernel kills all the others.
    That takes a user namespace, except for root, who would lose access to other users' files in
    one. The caller must have one thread, and can start no more.
    """
    with suppress(OSError):
        _call("unshare", NEW_NETWORK | NEW_PIDS)
        return
    uid, gid = os.geteuid(), os.getegid()
    try:
        _call("unshare", NEW_USER | NEW_NETWORK | NEW_PIDS)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {uid} 1")
        Path("/proc/self/gid_map").write_text(f"0 {gid} 1")
    except OSError as error:
        raise CannotShape(
            f"this user may not create namespaces ({error.strerror}); check the sysctls "
            "user.max_*_namespaces and kernel.apparmor_restrict_unprivileged_userns"
        ) from error


def mount_own_proc(boot: str = "") -> None:
    """Make /proc agree with the pids that this process sees, unless a container forbids it.

    It shows `boot` as the kernel's boot id, if that is given.
    """
    with suppress(PermissionError):
        _call("unshare", NEW_MOUNTS)
        _call("mount", None, b"/", None, ctypes.c_ulong(_PRIVATE_TREE), None)
        _call("mount", b"proc", b"/proc", b"proc", ctypes.c_ulong(_NO_SUID_DEV_EXEC), None)
        if boot:
            with tempfile.NamedTemporaryFile(buffering=0) as file:
                file.write(f"{boot}\n".encode())
                paths = os.fsencode(file.name), bytes(BOOT_ID)
                _call("mount", *paths, None, ctypes.c_ulong(_BIND), None)


def fork(
    name: str, work: Callable[[], object], keep: Iterable[int] = (), own_session: bool = False
) -> int:
    """Run `work` in a child that leads its own process group and dies with the caller.

    It shows as `name` in `top`, and holds no files but the standard three and those in `keep`.
    Linux shares the processors out among sessions first, unless a control group overrides that,
    so a child with its `own_session` does not wait behind a thousand siblings.
    """
    sys.stdout.flush()
    # Python forgets a signal that reaches a child before it has run, so hold them back until then.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGINT, signal.SIGTERM))
    if pid := os.fork():
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        with suppress(PermissionError, ProcessLookupError):  # return only once its group exists
            while own_session and os.getpgid(pid) != pid and not _has_exited(pid):
                time.sleep(0.001)
            os.setpgid(pid, pid)
        return pid
    code = 1
    try:
        os.setsid() if own_session else os.setpgid(0, 0)
        _call("prctl", _SET_NAME, name.encode(), 0, 0, 0)
        _call("prctl", _SET_DEATH_SIGNAL, ctypes.c_ulong(signal.SIGKILL), 0, 0, 0)
        signal.signal(signal.SIGINT, signal.default_int_handler)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        gc.freeze()  # or collecting an inherited socket would close a reused descriptor
        for low, high in pairwise([2, *sorted(keep), os.sysconf("SC_OPEN_MAX")]):
            os.closerange(low + 1, high)
        work()
        code = 0
    except SystemExit as request:
        code = request.code if isinstance(request.code, int) else int(request.code is not None)
    except BaseException:
        traceback.print_exc()
    finally:
        with suppress(OSError):
            sys.stdout.flush()
        os._exit(code)


def _has_exited(child: int) -> bool:
    return os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


def signal_group(leader: int, number: int) -> bool:
    """Returns whether the group still had a process."""
    try:
        os.killpg(leader, number)
    except ProcessLookupError:
        return False
    return True


def any_still_runs(leaders: Collection[int]) -> bool:
    """Whether one of these groups has a process that has neither stopped nor ended."""
    for entry in filter(str.isdecimal, os.listdir("/proc")):
        with suppress(OSError):
            if os.getpgid(int(entry)) in leaders:
                with open(f"/proc/{entry}/stat", "rb") as stat:
                    if stat.read().rpartition(b")")[2].split()[0] not in b"TtZX":
                        return True
    return False


def trim_heap() -> None:
    """Give freed memory back, so that it does not count against every later fork."""
    gc.collect()
    with suppress(AttributeError):  # only glibc has it
        _libc.malloc_trim(0)


class Namespace:
    """A network namespace that has no name, and so lasts only as long as its users."""

    def __init__(self) -> None:
        """A handle on the caller's present one."""
        self.fd = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self.fd}"
        self.identity = os.readlink(self.path)

    @classmethod
    def create(cls, sysctls: Mapping[str, object]) -> Namespace:
        with _returning():
            _call("unshare", NEW_NETWORK)
            set_sysctls(sysctls)
            return cls()

    def join(self) -> None:
        _call("setns", self.fd, NEW_NETWORK)

    @contextmanager
    def entered(self) -> Iterator[None]:
        with _returning():
            self.join()
            yield


@contextmanager
def _returning() -> Iterator[None]:
    home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    try:
        yield
    finally:
        _call("setns", home, NEW_NETWORK)
        os.close(home)


def _sysctl(name: str) -> Path:
    return Path("/proc/sys/net", name.replace(".", "/"))


def has_sysctl(name: str) -> bool:
    return _sysctl(name).exists()


def set_sysctls(values: Mapping[str, object]) -> None:
    """Set those of this network namespace's settings that the kernel has."""
    for name, value in values.items():
        try:
            if has_sysctl(name):
                _sysctl(name).write_text(str(value))
        except OSError as error:
            raise CannotShape(f"cannot set net.{name} in a namespace: {error.strerror}") from error


def run_batches(name: str, batches: Iterable[tuple[Namespace, Iterable[str]]]) -> None:
    """Feed lines of commands to `ip`, `tc` or `nft` in each namespace, a process for each core."""
    running: deque[tuple[subprocess.Popen[bytes], list[str]]] = deque()
    command = [program(name), *(("-f", "/proc/self/fd/0") if name == "nft" else ("-batch", "-"))]

    def finish_oldest() -> None:
        process, lines = running.popleft()
        complaint = process.communicate()[1].decode().strip()
        if process.returncode:
            cause, _, number = complaint.partition("\nCommand failed -:")
            line = lines[int(number) - 1] if number.isdecimal() else "-batch"
            raise CannotShape(f"`{name} {line}` failed: {cause}")

    for namespace, commands in batches:
        if lines := list(commands):
            with open(memory_file("commands"), "w+") as file, namespace.entered():
                file.write("\n".join(lines) + "\n")
                file.seek(0)
                process = subprocess.Popen(command, stdin=file, stderr=subprocess.PIPE)
            running.append((process, lines))
        if len(running) > cores():
            finish_oldest()
    while running:
        finish_oldest()


def processes_in(namespaces: Iterable[Namespace]) -> set[int]:
    """The other processes that are inside any of these."""
    wanted, found = {namespace.identity for namespace in namespaces}, set()
    for entry in os.listdir("/proc") if wanted else ():
        if entry.isdecimal():
            with suppress(OSError):
                if os.readlink(f"/proc/{entry}/ns/net") in wanted:
                    found.add(int(entry))
    return found - {os.getpid()}
