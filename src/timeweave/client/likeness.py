"""Whether two runs' functions would make a step alike, as far as a look at them can tell."""

from __future__ import annotations

import dis
import inspect
import sysconfig
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache, partial
from numbers import Number
from types import CodeType, FunctionType, MethodType

DEPTH = 5  # of functions that name other functions, as decorators do
LIBRARIES = tuple(map(sysconfig.get_path, ("stdlib", "purelib", "platlib")))


def likeness(value: object, depth: int = DEPTH) -> object:
    """Equal for functions with one source whose variables hold the same numbers, words and objects.

    It keeps none of those objects alive, and does not look inside them: see `contents`.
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
    elif isinstance(value, FunctionType):
        yield from named_by(value)
    elif isinstance(value.__func__, FunctionType):
        yield from named_by(value.__func__, value.__self__)
    else:
        yield from (value.__func__, value.__self__)


def named_by(function: FunctionType, *bound: object) -> Iterator[object]:
    """Its code, its variables, and those of their methods that are the program's own."""
    names, attributes = names_in(function.__code__)
    values = [*bound, *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    values += map(function.__globals__.get, sorted(names))
    values += enclosed(function)
    yield from (function.__code__, *values)
    for value in values:
        for name in sorted({*attributes, "__call__"}.intersection(dir(type(value)))):
            found = inspect.getattr_static(type(value), name, None)
            if isinstance(found, property | staticmethod | classmethod):
                found = found.fget if isinstance(found, property) else found.__func__
            if isinstance(found, FunctionType) and not is_a_librarys(found):
                yield MethodType(found, value)


def enclosed(function: FunctionType) -> Iterator[object]:
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # it has yet to be assigned
            yield cell.cell_contents


def is_a_librarys(function: FunctionType) -> bool:
    return function.__code__.co_filename.startswith(LIBRARIES)


@lru_cache(1024)
def names_in(code: CodeType) -> tuple[set[str], set[str]]:
    """The globals that it reads, and its other names, with those of the code inside it."""
    reads = {"LOAD_GLOBAL", "LOAD_NAME"}
    names = {each.argval for each in dis.get_instructions(code) if each.opname in reads}
    inner = [names_in(each) for each in code.co_consts if isinstance(each, CodeType)]
    return names.union(*(it[0] for it in inner)), set(code.co_names).union(*(it[1] for it in inner))
