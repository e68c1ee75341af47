"""The C of `native/`, which takes numpy's arrays as they are."""

from __future__ import annotations

import ctypes
from ctypes import c_bool, c_int, c_void_p
from ctypes import py_object as array
from pathlib import Path
from typing import Any

native = ctypes.PyDLL(str(Path(__file__).with_name("native.so")))

_SIGNATURES: dict[str, tuple[Any, ...]] = {
    "find_targets": (c_bool, array, c_int, array, array),
    "count_wants": (None, array, array, array),
    "list_wants": (None, array, array, c_int, array, array),
    "list_wanted": (c_int, array, c_int, c_int, array, array),
    "list_gathered": (None, array, c_int, array, c_int, c_int, array),
    "pack": (None, *[array] * 4, c_int),
    "unpack": (None, *[array] * 7, c_int),
    "add_terms": (None, c_void_p, c_int, *[array] * 5, c_int),
}
for _name, (_result, *_arguments) in _SIGNATURES.items():
    _function = getattr(native, _name)
    _function.restype, _function.argtypes = _result, _arguments
