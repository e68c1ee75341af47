"""Makes a spare of a process that was replaced, by starting its program again.

Its meshes and its model were built for one rank, and PyTorch's caches keep what follows from them.
Only a fresh interpreter is sure to have none of that. The process keeps its id, so its launcher
sees no exit.
"""

from __future__ import annotations

import contextlib
import logging
import multiprocessing
import os
import sys
from collections.abc import Callable

from timeweave.client.loop import own_endings

log = logging.getLogger(__name__)

_FOLDER, _ENVIRONMENT = os.getcwd(), dict(os.environ)  # before the program changes them


def restarter() -> Callable[[], None] | None:
    """None unless running this process's command again would lead it to the same job."""
    path = getattr(sys.modules["__main__"], "__file__", "")
    is_script = os.path.isfile(path) and not multiprocessing.parent_process()
    return _restart if is_script and not own_endings().total() else None


def _first_folder() -> str:
    """The program may have left it before importing this. Python has joined it to the script."""
    path = str(sys.modules["__main__"].__file__)
    folder = path.removesuffix(os.sep + sys.argv[0])
    return _FOLDER if folder == path else folder or os.sep


def _restart() -> None:
    log.warning("a spare has taken this process's rank, so it starts again, as a spare")
    for child in multiprocessing.active_children():  # such as a data loader's workers
        child.terminate()
    for stream in sys.stdout, sys.stderr:
        with contextlib.suppress(OSError, ValueError, AttributeError):
            stream.flush()
    os.chdir(_first_folder())
    os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], _ENVIRONMENT)
