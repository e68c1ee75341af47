"""The one way that the planner and the verifier compile a function."""

from __future__ import annotations

import hashlib
import inspect
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import numba
from numba.extending import is_jitted

Function = TypeVar("Function", bound=Callable[..., Any])


def kernel(function: Function) -> Function:
    """Compile on first use, release the GIL while running, and keep the code for the next process.

    Numba keeps it beside the source or, in a read-only install, in the user's cache folder. A user
    with neither compiles in every process: a shared folder would run other users' code.
    """
    return _compile(function)


def inner(function: Function) -> Function:
    """A kernel that neither makes nor returns an array. Other kernels and Python may call it.

    It does without reference counts, which otherwise cost an atomic operation for each array in its
    arguments at every call, and far more when threads share those arrays.
    """
    return _compile(function, _nrt=False, no_cfunc_wrapper=True)


def _compile(function: Function, **options: bool) -> Function:
    # Numba watches only a kernel's own file, but it names the cached code after the function.
    function.__qualname__ += f"_{_stamp(function.__module__)}"
    compiled = numba.njit(nogil=True, error_model="numpy", **options)(function)
    with suppress(RuntimeError):  # no folder is writable
        compiled.enable_caching()
    return compiled


@cache
def _stamp(module: str) -> str:
    """A hash of all that a module's kernels can have compiled in: its source, and the kernels,
    numbers and named tuples that it has imported by name."""
    names = vars(sys.modules[module])
    parts: list[object] = [Path(path).read_bytes() for path in (__file__, names["__file__"])]
    for value in names.values():
        if is_jitted(value):
            parts.append(_stamp(value.py_func.__module__))
        elif isinstance(value, int | float):
            parts.append(value)
        elif inspect.isclass(value) and issubclass(value, tuple):
            parts.append(getattr(value, "_fields", ()))
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:12]
