"""Whether two runs' functions would make a step alike, as far as a look at them can tell."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from numbers import Number
from types import CodeType, FunctionType, MethodType

DEPTH = 5  # of functions that name other functions, as decorators do


def likeness(value: object, depth: int = DEPTH) -> object:
    """Equal for functions with one source whose variables hold the same numbers, words and objects.

    It keeps none of those objects alive, and does not look inside them.
    """
    if isinstance(value, Number | str | CodeType):
        return value
    if depth and isinstance(value, tuple | partial | MethodType | FunctionType):
        return [likeness(each, depth - 1) for each in _parts(value)]
    return type(value), id(value)


def _parts(value: tuple | partial | MethodType | FunctionType) -> Iterator[object]:
    if isinstance(value, tuple):
        yield from value
    elif isinstance(value, partial):
        yield from (value.func, *value.args, *value.keywords, *value.keywords.values())
    elif isinstance(value, MethodType):
        yield from (value.__func__, value.__self__)
    else:
        yield value.__code__
        yield from (*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values())
        yield from map(value.__globals__.get, value.__code__.co_names)
        for cell in value.__closure__ or ():
            with suppress(ValueError):  # it has yet to be assigned
                yield cell.cell_contents
