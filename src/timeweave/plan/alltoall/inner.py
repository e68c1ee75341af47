"""Kernels that are called millions of times."""

from __future__ import annotations

from timeweave.kernel import Function, kernel


def inner_kernel(function: Function) -> Function:
    """A kernel that allocates nothing, compiled without reference counts.

    Otherwise each call counts every array of every tuple that it is passed, with an atomic
    instruction, which takes longer than the work itself and makes threads wait for each other.
    """
    compiled = kernel(function)
    vars(compiled).get("targetoptions", {}).update(_nrt=False, no_cfunc_wrapper=True)
    return compiled
