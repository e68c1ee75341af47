"""Lets a function catch what a signal's handler raises as the function begins.

Python handles a signal that came during an operator, such as `a @ b`, only at the entry of the next
function. No `try` can be written early enough for that, but the function's table of handlers can
name it. CPython describes the table in `InternalDocs/exception_handling.md`.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from typing import Any, TypeVar

F = TypeVar("F", bound=Callable[..., Any])

BEGINS_ROW, GOES_ON = 128, 64  # flags of a byte, whose other six bits are part of a number


def tries_from_entry(function: F) -> F:
    """Its first statement must be a `try`, which then covers its entry too."""
    code = function.__code__
    table = iter(code.co_exceptiontable)
    end = _read(table) + _read(table)  # a row begins with its start and its length
    row = BEGINS_ROW, GOES_ON | end >> 6, end % 64
    function.__code__ = code.replace(co_exceptiontable=bytes((*row, *table)))
    return function


def _read(table: Iterator[int]) -> int:
    number, byte = 0, GOES_ON
    while byte & GOES_ON:
        number = number << 6 | (byte := next(table)) % 64
    return number
