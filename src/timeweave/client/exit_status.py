"""Sends a process's exit status, which no handler of Python's is given, by the C library alone."""

from __future__ import annotations

import ctypes
import os
from contextlib import suppress

import msgspec

from timeweave.agent import ipc


def send_at_exit(descriptor: int) -> None:
    """As an `ipc.Exit`. Only glibc has `on_exit`, so with another library nothing is sent.

    The status is the message's last byte. `exit` calls `fputc(status, stream)`, and then flushes.
    """
    libc, start = ctypes.CDLL(None), msgspec.msgpack.encode(ipc.Exit(255))[:-1]
    with suppress(AttributeError, OSError):
        on_exit, libc.fdopen.restype = libc.on_exit, ctypes.c_void_p
        if stream := ctypes.c_void_p(libc.fdopen(os.dup(descriptor), b"w")):
            libc.fputs(start, stream)
            on_exit(libc.fputc, stream)
