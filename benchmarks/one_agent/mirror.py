"""Compiles and loads native/mirror.c."""

from __future__ import annotations

import ctypes
import subprocess
import tempfile
from ctypes import c_double, c_int, c_int64, c_uint32, c_uint64, c_void_p
from functools import cache
from pathlib import Path

import ml_dtypes
import numpy as np

import timeweave.pump
from timeweave.bench import tensors
from timeweave.pump.limits import CODEC

FRAME = np.dtype([("due", "f8"), *((name, "i8") for name in ("key", "length", "line", "next"))])
_SIGNATURES = {
    "start": (c_int, c_void_p, c_uint64, c_uint64, c_int, c_int),
    "tensors": (None, c_void_p, c_void_p),
    "add": (None, c_int, c_int, c_int, c_int),
    "arm": (None, c_int64, c_uint32, c_void_p, c_int64, c_int64, c_double, c_double, c_double),
    "position": (c_double,),
    "go_ahead": (None,),
    "blocks": (c_int64, c_void_p, c_int64, c_int64, c_int),
}
TABLE_ELEMENTS = 1 << 17
WARNINGS = "-Wall", "-Wextra", "-Wconversion", "-Wshadow", "-Werror"


@cache
def library() -> ctypes.CDLL:
    headers = Path(timeweave.pump.__file__).with_name("native")
    source = Path(__file__).with_name("native") / "mirror.c"
    with tempfile.TemporaryDirectory() as folder:
        flags = "-O2", "-shared", "-fPIC", "-pthread", *WARNINGS, f"-I{headers}"
        subprocess.run(["cc", *flags, source, "-o", f"{folder}/mirror.so", "-lm"], check=True)
        loaded = ctypes.CDLL(f"{folder}/mirror.so")
    for name, (result, *arguments) in _SIGNATURES.items():
        function = getattr(loaded, f"mirror_{name}")
        function.restype, function.argtypes = result, arguments
    return loaded


def use(payload: str) -> None:
    """For this process, and those that it forks."""
    if payload != tensors.RANDOM:
        values = tensors.values(payload, np.dtype(ml_dtypes.bfloat16), TABLE_ELEMENTS)
        library().mirror_tensors(values.ctypes.data, ctypes.byref(CODEC))


def time_s(name: str) -> float:
    """When the step's `first` byte came, or when it was `whole`; 0 until then."""
    return c_double.in_dll(library(), f"{name}_s").value


def count(name: str) -> int:
    """Of frames that were `wrong`, or `repeated` in this step."""
    return c_int64.in_dll(library(), name).value
