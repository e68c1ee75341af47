"""A fork has only one thread. These end the others beforehand, or refuse the program."""

from __future__ import annotations

import ctypes
import mmap
import os
import re
import struct
import threading
import time
from bisect import bisect
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from timeweave.errors import InputError

OMP_PAUSE_HARD = 2
SETTLING_S, LOOK_S = 0.5, 0.01  # for a pool's threads to end, or to stop spinning
STACK_BYTES = 8192  # from its top, in which the call that a thread sleeps in is looked for
SYSTEM = re.compile(r"lib(c|pthread|stdc\+\+|c\+\+|gcc_s)[.-]|ld-")
# These start their pools again in a fork, or do without them. So does `tokenizers`, if told to.
HARMLESS = re.compile(
    r"blas|blis|mkl|libi?omp|tbb|workqueue|arrow|jemalloc|mimalloc|libtorch|cuda|tokenizers"
    r"|cv2|polars-ooc|hf_xet"
)
TORCHS_POOL = "PTThreadPool"  # for `torch.jit.fork`, and the only one of its pools that does not

Mapping = tuple[int, int, str]  # its range, and the name of its file if it holds code


def end_or_refuse() -> None:
    """Raises InputError if a fork would lack a thread that it may wait for."""
    if others := [it.name for it in threading.enumerate() if it is not threading.current_thread()]:
        raise InputError(
            f"a resumed program would lack the threads {others}: start them inside the Job"
        )
    _end_openmp_threads()
    due_s = time.monotonic() + SETTLING_S
    while True:
        found = _native_threads()
        needed = {name for name, stack in found if not _is_harmless(name, stack)}
        if not needed or time.monotonic() > due_s:
            break
        time.sleep(LOOK_S)
    if known := sorted({re.sub(r"[-_]?\d+\)", ")", it) for it in needed if it}):
        raise InputError(
            f"a resumed program would lack the native threads of {', '.join(known)}, and could "
            "wait for them for ever: first use that library inside the Job, or in another process"
        )
    if any("tokenizers" in stack for _, stack in found):
        os.environ["TOKENIZERS_PARALLELISM"] = "false"


def _end_openmp_threads() -> None:
    """In a fork, GNU OpenMP would wait for ever for the threads of its pool."""
    with open("/proc/self/maps") as maps:
        paths = {line.split(maxsplit=5)[-1].strip() for line in maps if "/libgomp" in line}
    for path in paths:
        with suppress(AttributeError, OSError):  # it is older than OpenMP 5, or has been deleted
            ctypes.CDLL(path).omp_pause_resource_all(OMP_PAUSE_HARD)


def _is_harmless(name: str, stack: str) -> bool:
    """A pool with no name is trusted if its library has a handler for forks, as scipy's has."""
    if HARMLESS.search(f"{name} {stack}"):
        return TORCHS_POOL not in name
    return bool(name) and not name.endswith(")") and _handles_forks(name)


def _handles_forks(library: str) -> bool:
    with suppress(OSError, ValueError, StopIteration), open("/proc/self/maps") as maps:
        paths = (line.split(maxsplit=5)[-1].strip() for line in maps)
        with open(next(it for it in paths if it.endswith(f"/{library}")), "rb") as file:
            return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ).find(b"_atfork\0") >= 0
    return False


def _native_threads() -> list[tuple[str, str]]:
    """For each, its library and its name if known, and all libraries on its stack."""
    own, mappings, found = Path("/proc/thread-self"), _mappings(), []
    for thread in Path("/proc/self/task").iterdir():
        with suppress(OSError):
            if thread.name != own.resolve().name:
                name = (thread / "comm").read_text(errors="replace")
                is_named = name != (own / "comm").read_text(errors="replace")
                libraries = list(_libraries_of(thread, mappings))
                words = libraries[:1] + [f"({name.strip()})"] * is_named
                found.append((" ".join(words), " ".join(set(libraries))))
    return found


def _libraries_of(thread: Path, mappings: list[Mapping]) -> Iterator[str]:
    """Those whose code is on its stack, from the innermost. None if the thread is running."""

    def mapping_at(address: int) -> Mapping:
        found = mappings[bisect(mappings, address, key=lambda it: it[0]) - 1]
        return found if found[0] <= address < found[1] else (address, address, "")

    with suppress(OSError, IndexError), open("/proc/self/mem", "rb", buffering=0) as memory:
        top = int((thread / "syscall").read_text().split()[-2], 16)
        stack = os.pread(memory.fileno(), min(mapping_at(top)[1] - top, STACK_BYTES), top)
        for (address,) in struct.iter_unpack("P", stack[: len(stack) // 8 * 8]):
            if (name := mapping_at(address)[2]) and not SYSTEM.match(name):
                yield name


def _mappings() -> list[Mapping]:
    found = []
    with open("/proc/self/maps") as maps:
        for fields in map(str.split, maps):
            low, high = (int(it, 16) for it in fields[0].split("-"))
            is_code = "x" in fields[1] and fields[-1].startswith("/")
            found.append((low, high, os.path.basename(fields[-1]) * is_code))
    return found
