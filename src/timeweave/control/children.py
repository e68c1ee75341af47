"""Ties a child process's life to its parent's."""

from __future__ import annotations

import ctypes
import os
import signal

_PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None).prctl  # looked up now: just after a fork, the loader's lock may be held


def die_with_parent(parent_pid: int) -> None:
    """Call it in the child. A parent that has died already sends no signal, so look."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)
