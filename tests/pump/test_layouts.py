"""Python's copies of the C's declarations, as assertions that the compiler checks.

Each record, constant and function that the binding declares is found by itself, so none is missed.
"""

import ctypes
import re
import subprocess
from enum import Enum
from pathlib import Path

import numpy as np
import pytest

from timeweave.client.buffers import feeding
from timeweave.protocol.exchange.library import SHAPE
from timeweave.protocol.slices import EDGE
from timeweave.pump import library, tables

HEADERS = Path(library.__file__).with_name("native")
C_TYPES = {"f4": "float", "f8": "double"}
POINTERS = {("Codec", name) for name, kind in library.Codec._fields_ if kind is ctypes.c_void_p}


def c_type(dtype):
    name = dtype.str[1:]
    return C_TYPES.get(name) or f"{'u' * (dtype.kind == 'u')}int{8 * dtype.itemsize}_t"


def records():
    for name, value in vars(tables).items():
        if isinstance(value, np.dtype):
            yield name.title().replace("_", ""), value
    for name, value in vars(library).items():
        if isinstance(value, type) and issubclass(value, ctypes.Structure):
            yield name, np.dtype(value)


def constants():
    for name, value in vars(tables).items():
        if isinstance(value, int):
            yield name, value
        elif isinstance(value, type) and issubclass(value, Enum):
            yield from ((k, each.value) for k, each in value.__members__.items() if each.value)
    for number, name in enumerate(tables.TYPES[1:], 1):
        yield re.sub("(?<=[ui])i?nt|(?<=f)loat", "", name).upper(), number
    for number, name in enumerate(tables.OPS):
        yield name.replace("prod", "product").upper(), number


def layout(record, dtype):
    yield f"sizeof({record}) == {dtype.itemsize}"
    for name, (kind, offset) in dtype.fields.items():
        field = f"(({record} *)0)->{name}"
        yield f"offsetof({record}, {name}) == {offset} && sizeof({field}) == {kind.itemsize}"
        if kind.kind in "iuf" and (record, name) not in POINTERS:
            yield f"_Generic({field}, {c_type(kind)}: 1, default: 0)"


def assertions():
    for record, dtype in records():
        yield from layout(record, dtype)
    yield from (f"{name} == {value}" for name, value in constants())


def passed_as(declaration):
    """The ctypes that can stand for a C parameter or result."""
    words = declaration.replace("const ", "").split()
    if "*" in declaration or words[0] == "Hash":
        return ctypes.c_void_p, ctypes.c_char_p
    scalar = getattr(ctypes, f"c_{words[0].removesuffix('_t')}", None)
    return (scalar or getattr(library, words[0], None),)


def compile_assertions(lines, declared_in=HEADERS / "pump.h"):
    source = "".join(f'_Static_assert({line}, "{line}");\n' for line in lines)
    command = ["cc", "-fsyntax-only", "-include", declared_in, "-xc", "-"]
    return subprocess.run(command, input=source, capture_output=True, text=True)


def test_records_and_constants_are_those_of_the_c():
    lines = list(assertions())
    done = compile_assertions(lines)
    assert len(lines) > 100 and done.returncode == 0, done.stderr
    assert compile_assertions(["offsetof(Row, key) == 8"]).returncode


def test_so_are_those_of_the_code_that_builds_tables_and_feeds_them():
    lines = [*layout("Edge", EDGE), f"sizeof(Shape) == {SHAPE.size}"]
    done = compile_assertions(lines, HEADERS.parents[1] / "protocol/exchange/native/all_to_all.c")
    assert done.returncode == 0, done.stderr
    lines = f"sizeof(Feed) == {feeding._HEAD_BYTES}", f"sizeof(Piece) == {feeding._PIECE_BYTES}"
    done = compile_assertions(lines, HEADERS / "feed.h")
    assert done.returncode == 0, done.stderr


PROTOTYPES = re.findall(r"^API (.+?)(pump_\w+)\(([^)]*)\)", (HEADERS / "pump.h").read_text(), re.M)


@pytest.mark.parametrize(("result", "name", "parameters"), PROTOTYPES, ids=lambda text: text[:20])
def test_functions_are_declared_as_in_the_c(result, name, parameters):
    function = getattr(library.native, name)
    assert function.restype in passed_as(result)
    for kind, parameter in zip(function.argtypes, parameters.split(","), strict=True):
        assert kind in passed_as(parameter), parameter
