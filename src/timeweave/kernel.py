"""The one way that the planner and the verifier compile a function."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

import numba

Function = TypeVar("Function", bound=Callable[..., Any])


def kernel(function: Function) -> Function:
    """Compile on first use, release the GIL while running, and keep the code for the next process.

    Numba keeps it beside the source or, in a read-only install, in the user's cache folder. A user
    with neither compiles in every process: a shared folder would run other users' code. Numba
    notices a change only to a kernel's own file, not to the file of one that it calls.
    """
    return _compile(function)


def inner(function: Function) -> Function:
    """A kernel that only other kernels call, and that neither makes nor returns an array.

    It does without reference counts, which otherwise cost an atomic operation for each array in its
    arguments at every call, and far more when threads share those arrays.
    """
    return _compile(function, _nrt=False, no_cfunc_wrapper=True)


def _compile(function: Function, **options: bool) -> Function:
    compiled = numba.njit(nogil=True, error_model="numpy", **options)(function)
    with suppress(RuntimeError):  # no folder is writable
        compiled.enable_caching()
    return compiled
