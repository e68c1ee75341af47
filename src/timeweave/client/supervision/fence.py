"""Kills a worker whose host has been frozen for so long that the job may have gone on without it.

Such a worker would wake in the middle of an old step, and could spoil a later checkpoint before its
supervisor had heard that it is out. No process can act during a freeze, but the kernel can:

1. A small *guard* process keeps putting off a timer, whose signal to the guard is SIGKILL.
2. The guard holds one end of a pipe. The kernel sends the worker SIGKILL when that end is closed.

The guard runs this file as a script, so the file imports only the standard library.
"""

from __future__ import annotations

import ctypes
import fcntl
import os
import select
import signal
import subprocess
import sys
import time

RENEWALS = 20  # of the timer within its limit
LEAST_S = 1.0  # a busy host can keep the guard waiting for nearly as long
SIGEVENT_INTS, SIGNAL_PLACE = 16, ctypes.sizeof(ctypes.c_void_p) // 4


class Fence:
    def __init__(self, worker: int, limit_s: float) -> None:
        self._wire, guards_end = os.pipe()
        command = [sys.executable, "-I", "-S", __file__, str(max(limit_s, LEAST_S))]
        # The guard inherits the mask, and so outlives a signal to all of the task's processes.
        before = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        try:
            self._guard = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=guards_end)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, before)
            os.close(guards_end)
        fcntl.fcntl(self._wire, fcntl.F_SETOWN, worker)
        fcntl.fcntl(self._wire, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(self._wire, fcntl.F_SETFL, os.O_ASYNC)

    def close(self) -> None:
        """The worker is left alone from now on."""
        fcntl.fcntl(self._wire, fcntl.F_SETFL, 0)
        os.close(self._wire)
        self._guard.kill()
        self._guard.wait()


def guard(limit_s: float) -> None:
    """Returns once the supervisor has closed its end of the pipe."""
    libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
    library = libc if hasattr(libc, "timer_create") else ctypes.CDLL("librt.so.1")
    event = (ctypes.c_int * SIGEVENT_INTS)()
    event[SIGNAL_PLACE] = signal.SIGKILL
    library.timer_create(time.CLOCK_BOOTTIME, event, ctypes.byref(timer))
    once = (ctypes.c_long * 4)(0, 0, int(limit_s), int(limit_s % 1 * 1e9))
    (pipe := select.poll()).register(sys.stdout.fileno(), select.POLLERR)
    while True:
        if not _is_stopped(os.getppid()):  # the job goes on without a stopped supervisor too
            library.timer_settime(timer, 0, once, None)
        if pipe.poll(1000 * limit_s / RENEWALS):
            return


def _is_stopped(pid: int) -> bool:
    try:
        with open(f"/proc/{pid}/stat", "rb") as file:
            return file.read().rpartition(b")")[2].split()[0] == b"T"
    except (OSError, IndexError):
        return False


if __name__ == "__main__":
    guard(float(sys.argv[1]))
