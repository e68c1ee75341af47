"""Compiles the pump together with the simulator's C, and lends that to the product."""

from __future__ import annotations

import ctypes
import os
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from ctypes import c_char_p, c_double, c_int, c_int64, c_uint32, c_uint64, c_void_p
from functools import cache
from pathlib import Path
from unittest.mock import patch

from benchmarks.simulated.cache import cached_file, digest_of
from timeweave.model.documents import require
from timeweave.pump import library

OWN, PUMP = Path(__file__).with_name("native"), Path(library.__file__).with_name("native")
REPLACED = ("buffers.c", "pieces.c", "runs.c", "space.c", "sums.c", "tokens.c")
FLAGS = [
    *("-std=gnu11", "-O3", "-g", "-flto=auto", "-fno-math-errno", "-ffp-contract=off", "-pthread"),
    *("-shared", "-fPIC", "-fvisibility=hidden", "-Wl,--no-undefined"),
]
# Each function's result, and then its arguments.
SIGNATURES = {
    "reset": (c_void_p, c_int, c_int, c_uint64, c_void_p),
    "run": (c_int64, c_double),
    "way": (c_uint32, c_char_p, c_int),
    "datagram": (None, c_uint32, c_int, c_uint32),
    "connect": (c_uint32, c_uint32, c_uint32, c_uint32, c_uint32),
    "switches": (None, c_int, c_void_p, c_void_p, c_void_p, c_void_p, c_uint64, c_void_p),
    "hashed_way": (c_int, c_uint32, c_uint32, c_uint32, c_void_p),
    "host": (None, c_uint32, c_void_p, c_double, c_double),
    "attach": (c_uint64, c_uint32, c_char_p),
    "enter": (None, c_uint32),
    "serve": (None, c_uint32, c_int),
    "pack_to": (None, c_double),
    "blind_start": (None, c_void_p, c_void_p, c_int),
    "blind_whole_s": (c_double,),
}


def compile_with(*flags: str | Path) -> None:
    compiler = shlex.split(os.environ.get("CC") or "cc")
    require(
        shutil.which(compiler[0]), f"the simulator needs a C compiler, and has no {compiler[0]}"
    )
    sources = [*OWN.glob("*.c"), *(path for path in PUMP.glob("*.c") if path.name not in REPLACED)]
    headers = f"-I{PUMP}", "-include", OWN / "prelude.h"
    subprocess.run([*compiler, *flags, *headers, *sorted(sources), "-lm"], check=True)


@cache
def load() -> ctypes.CDLL:
    flags = [*FLAGS, *shlex.split(os.environ.get("CFLAGS", ""))]
    question = digest_of([*OWN.glob("*.[ch]"), *PUMP.glob("*.[ch]")]) + repr(flags).encode()
    native = library.load(cached_file(question, lambda path: compile_with(*flags, "-o", path)))
    for name, (result, *arguments) in SIGNATURES.items():
        function = getattr(native, f"sim_{name}")
        function.restype, function.argtypes = result, arguments
    return native


@contextmanager
def substituted(package: str, old: object, new: object) -> Iterator[None]:
    """Within the block, a package's modules see `new` wherever they have imported `old`."""
    with ExitStack() as stack:
        for module_name, module in list(sys.modules.items()):
            if module_name.startswith(package):
                for name in [name for name, value in vars(module).items() if value is old]:
                    stack.enter_context(patch.object(module, name, new))
        yield


@contextmanager
def simulated_pump() -> Iterator[ctypes.CDLL]:
    native = load()
    with (
        substituted("timeweave", library.native, native),
        substituted("timeweave", library.HASH, ctypes.cast(native.sim_hash, c_void_p)),
    ):
        yield native
