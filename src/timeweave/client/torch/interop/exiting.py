"""Gets threads out of PyTorch before Python shuts down.

Python ends any thread that asks for its lock during the shutdown. If that thread is inside PyTorch,
C++ aborts the process. The backend's threads go there to use the store, or to free a call's
tensors. Gloo's free tensors too, at times well after their call has returned.
"""

from __future__ import annotations

import contextlib
import re
import threading
import time
from collections.abc import Callable
from pathlib import Path

WAIT_S = 5.0  # the store's host may be frozen
LOOK_S = 0.002
OWN, GLOOS = "timeweave", "pt_gloo"  # how threads' names begin, in Python and in Linux

_is_used = _is_exiting = False


class Watcher(threading.Thread):
    """For a loop that uses PyTorch between its calls of `pause`. The exit stops it in one."""

    def __init__(self, watch: Callable[[], object], name: str) -> None:
        super().__init__(target=watch, name=name, daemon=True)
        self.is_paused = False

    def pause(self, for_s: float) -> None:
        self.is_paused = True
        time.sleep(for_s)
        self.is_paused = False  # before the look, so that the exit cannot miss a round
        while _is_exiting:
            self.is_paused = True
            time.sleep(WAIT_S)


def note_use() -> None:
    global _is_used
    _is_used = True


def at_exit() -> None:
    """It does nothing in a program that has only imported PyTorch."""
    global _is_exiting
    _is_exiting = True
    deadline_s, restless = time.monotonic() + WAIT_S, _teams() if _is_used else []
    before: dict[tuple[Path, ...], str | None] = {}
    while (
        restless or any(map(_is_at_work, threading.enumerate()))
    ) and time.monotonic() < deadline_s:
        time.sleep(LOOK_S)  # so a thread that only waited for Python's lock is seen to wake
        now = {team: _rest(team) for team in restless}
        restless = [team for team, rest in now.items() if not rest or rest != before.get(team)]
        before = now


def _is_at_work(thread: threading.Thread) -> bool:
    """Even if it sleeps. Python has not waited for a future's thread that began this late."""
    if isinstance(thread, Watcher):
        return not thread.is_paused
    return thread.name.startswith(OWN) and not thread.daemon


def _teams() -> list[tuple[Path, ...]]:
    """Threads that must all sleep at once. Gloo's wait for each other, and ours wake often."""
    own = {str(it.native_id) for it in threading.enumerate() if it.name.startswith(OWN)}
    every = list(Path("/proc/self/task").glob("*"))
    gloos = tuple(it for it in every if _read(it / "comm").startswith(GLOOS))
    return [gloos, *((it,) for it in every if it.name in own)]


def _rest(team: tuple[Path, ...]) -> str | None:
    """A text that stays the same while they sleep. None if one is awake."""
    status = "".join(_read(thread / "status") for thread in team)
    is_awake = re.search(r"^State:\s+[RD]", status, re.MULTILINE)
    return None if is_awake else str(re.findall(r"ctxt_switches:\s+(\d+)", status))


def _read(file: Path) -> str:
    with contextlib.suppress(OSError):
        return file.read_text(errors="replace")
    return ""
