"""Gives back to the system the memory that large calls took and have freed.

The C library keeps it otherwise. Taking it again costs page faults, so a busy agent of ordinary
size gives back nothing.
"""

from __future__ import annotations

import asyncio
import ctypes
import gc
import mmap
from collections.abc import Callable
from pathlib import Path

from timeweave.agent.threads import crew

EVERY_S = 3.0
ORDINARY_BYTES = 100 << 20
KEPT_BYTES = 16 << 20  # a step's tables, which the next step's replace
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3

_trim, _set = (  # musl gives back by itself
    getattr(ctypes.CDLL(None), name, lambda *_: 0) for name in ("malloc_trim", "mallopt")
)


def private_bytes() -> int:
    resident, shared = map(int, Path("/proc/self/statm").read_text().split()[1:3])
    return (resident - shared) * mmap.PAGESIZE


async def give_back_forever(steps_so_far: Callable[[], int]) -> None:
    _set(_M_TRIM_THRESHOLD, KEPT_BYTES)
    _set(_M_MMAP_THRESHOLD, KEPT_BYTES // 2)
    steps, was_idle = steps_so_far(), False
    while True:
        await asyncio.sleep(EVERY_S)
        before, steps = steps, steps_so_far()
        idle = before == steps
        try:
            large = private_bytes() > ORDINARY_BYTES
        except (OSError, MemoryError):
            large = False
        if idle and (large or not was_idle):
            gc.collect()
        if large or (idle and not was_idle):
            await crew.run(_trim, 0)
        was_idle = idle
