"""Refuse a plan that cannot fit in memory. Past a control group's limit, Linux would just kill."""

from __future__ import annotations

import re
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from timeweave.errors import InputError
from timeweave.machine import memory_groups
from timeweave.model.units import format_size

# Both are below any use that was measured, so that no plan is refused which would have fitted.
BYTES_A_SEND = {"all-to-all": 250, "all-gather": 80, "reduce-scatter": 80}
COMPILER_BYTES = 64 << 20
THREAD_ADDRESS_BYTES = 192 << 20  # stacks and arenas, which take addresses but little memory


def require_memory(collective: str, sends: int) -> None:
    needed, spare = COMPILER_BYTES + BYTES_A_SEND[collective] * sends, min(_spare_bytes())
    if needed > spare:
        raise InputError(
            f"a plan of {sends:,} sends needs over {format_size(needed)} of memory, "
            f"but this process can get only {format_size(max(spare, 0))} more"
        )


def _spare_bytes() -> Iterator[int]:
    """What the machine, the limit on addresses and each enclosing control group would allow."""
    text = Path("/proc/meminfo").read_text() + Path("/proc/self/status").read_text()
    used = {key: int(kib) << 10 for key, kib in re.findall(r"^(\w+):\s*(\d+) kB", text, re.M)}
    yield used["MemAvailable"] + used["SwapFree"]
    if (addresses := resource.getrlimit(resource.RLIMIT_AS)[0]) != resource.RLIM_INFINITY:
        yield addresses - used["VmSize"] - THREAD_ADDRESS_BYTES
    for group in memory_groups():
        with suppress(OSError, ValueError):  # it has no limit
            yield int(group.limit.read_text())
