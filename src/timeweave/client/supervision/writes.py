"""Lets a worker finish the file that it is writing before a resume kills it.

The step is made again only if the job can go on. If it cannot, a checkpoint that has been cut short
may be the only one.
"""

from __future__ import annotations

import os
import signal
import stat
import time
from collections.abc import Container
from contextlib import suppress
from pathlib import Path

LONGEST_S = 15.0  # the other ranks' reform waits for this one meanwhile
STALLED_S = 2.0  # after which a file that does not grow is taken to be kept open
LOOK_S, STOPPING_S = 0.02, 0.1

File = tuple[int, int]  # a device and an inode


def await_end(worker: int, logs: Container[File]) -> None:
    """It leaves the worker stopped, so that it begins no other file before it is killed."""
    began_s = grown_s = time.monotonic()
    sizes = None
    # One that somebody else has stopped may be far behind the job, and must not wake.
    while _state(worker) != "T":
        _stop(worker)
        before, now_s = sizes, time.monotonic()
        sizes = {it: size for it, size in open_files(worker).items() if it not in logs}
        grown_s = grown_s if sizes == before else now_s
        if not sizes or now_s > min(began_s + LONGEST_S, grown_s + STALLED_S):
            return
        os.kill(worker, signal.SIGCONT)
        time.sleep(LOOK_S)


def open_files(worker: int) -> dict[File, int]:
    """The sizes of those that it has open to write, unless they are logs or shared memory."""
    found = {}
    for link in Path(f"/proc/{worker}/fd").glob("*"):
        with suppress(OSError, ValueError):
            words = (link.parents[1] / "fdinfo" / link.name).read_text().split()
            flags = int(words[words.index("flags:") + 1], 8)
            is_written = flags & os.O_ACCMODE != os.O_RDONLY and not flags & os.O_APPEND
            if is_written and not os.readlink(link).startswith(("/dev/", "/memfd:")):
                status = link.stat()
                if stat.S_ISREG(status.st_mode) and status.st_nlink:
                    found[status.st_dev, status.st_ino] = status.st_size
    return found


def _stop(worker: int) -> None:
    os.kill(worker, signal.SIGSTOP)
    due_s = time.monotonic() + STOPPING_S
    while _state(worker) not in "TZ" and time.monotonic() < due_s:
        time.sleep(0.001)


def _state(worker: int) -> str:
    with suppress(OSError, IndexError):
        return Path(f"/proc/{worker}/stat").read_bytes().rpartition(b")")[2].split()[0].decode()
    return "Z"
