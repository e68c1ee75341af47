"""The structures of native/forest.h, which explains their fields, and the library's functions."""

from __future__ import annotations

import ctypes
from ctypes import POINTER, c_double, c_int32, c_int64, c_uint8, c_uint64, c_void_p
from pathlib import Path
from typing import Any

import numpy as np

NO_LINK = LOOSE = STRANDED = -1
ROWS = 14
PLANT, IMPROVE = range(2)


def _named(kind: Any, names: str) -> list[tuple[str, Any]]:
    return [(name, kind) for name in names.split()]


STRAND = np.dtype(
    [
        ("first", "i8"),
        ("bytes", "f8"),
        *_named("i4", "nodes members root call stream first_grain grains port lacking most_hops"),
        ("layer", "i4"),
        *_named("i2", "is_summed is_steady"),
    ]
)
LINK = np.dtype(
    [
        *_named("f8", "price load"),
        *_named("f4", "per_byte latency_s"),
        ("next_switch", "i4"),
        *_named("i2", "is_logged is_of_kind"),
    ]
)
CHANGE = np.dtype([("link", "i8"), ("bytes", "f8")])
SEND = np.dtype(_named("i8", "chunk route depth flight_ps flown_ps relay"))
NOTE_BYTES, SEEN_BYTES, REACHED_BYTES, QUEUED_BYTES = 16, 16, 32, 16

_Int32s, _Int64s, _Bytes = POINTER(c_int32), POINTER(c_int64), POINTER(c_uint8)


class Structure(ctypes.Structure):
    """A pointer field takes an array, which must be contiguous and of its type, and keeps it."""

    def __init__(self, **values: object) -> None:
        super().__init__()
        self._kept: dict[str, object] = {}
        self.set(**values)

    def set(self, **values: object) -> None:
        kinds: dict[str, Any] = {field[0]: field[1] for field in self._fields_}
        for name, value in values.items():
            self._kept[name], kind = value, kinds[name]
            if isinstance(value, np.ndarray):
                assert value.flags.c_contiguous, name
                assert kind is c_void_p or value.dtype == np.dtype(kind._type_), name
                value = value.ctypes.data_as(kind)
            elif isinstance(value, Structure) and kind is c_void_p:
                value = ctypes.addressof(value)
            setattr(self, name, value)


class Lists(Structure):
    _fields_ = _named(_Int32s, "starts links")


class Fabric(Structure):
    _fields_ = (
        *_named(c_int64, "hosts switches leaves links width"),
        *_named(Lists, "ups downs cables_out cables_in leaf_ups leaf_downs"),
        *_named(_Int32s, "tail head leaf leaf_switch classes"),
        ("trunks", Lists),
        ("choices", c_void_p),
        ("hops", _Bytes),
    )
    tables: list[np.ndarray]


class Forest(Structure):
    _fields_ = (
        ("strands", c_void_p),
        *_named(_Int32s, "host parent"),
        ("passes_on", _Bytes),
        ("routes", _Int32s),
    )


class Rules(Structure):
    _fields_ = (
        *_named(c_double, "sharpness top hot chance detour_chance most_flight_s per_second far_s"),
        ("longer_toll", c_double),
        *_named(c_int64, "planting_offers may_detour is_levelling guest_count"),
        *_named(_Bytes, "may_guest is_slow"),
        *_named(_Int32s, "order place"),
        ("tier_count", c_int64),
        ("tiers", _Int32s),
    )


class Lane(Structure):
    _fields_ = (
        *_named(c_void_p, "fabric forest rules links log"),
        ("logged", c_int64),
        ("random", c_uint64),
        *_named(c_int64, "visit search work"),
        ("rows", _Int32s),
        *_named(c_void_p, "notes seen reached queue"),
        ("queue_size", c_int64),
        *_named(_Int32s, "legs saved"),
        *_named(c_int64, "saved_size news_size"),
        ("padding", c_uint8 * 64),  # so that no two lanes write to one line of the cache
    )


class Listing(Structure):
    _fields_ = (
        ("latency_ps", _Int64s),
        ("sends", c_void_p),
        *_named(_Int64s, "send_of offsets"),
        *_named(_Int32s, "links slots"),
        *_named(c_int64, "slot_count send_count route_count"),
    )


def _array(dtype: object) -> Any:
    return np.ctypeslib.ndpointer(dtype, flags="C_CONTIGUOUS")  # type: ignore[call-overload]


library = ctypes.CDLL(str(Path(__file__).with_name("native.so")))
_lane, _some = POINTER(Lane), (_array(np.int64), c_int64)
for _name, _result, _arguments in (
    ("count_hops", c_int64, [POINTER(Fabric), *_some, _array(bool), c_int64]),
    ("reprice", None, [_lane, _array(float), c_int64]),
    ("turn", None, [_lane, c_int64, c_int64, c_void_p, c_void_p, c_int64, c_void_p, c_int64]),
    ("load", None, [_lane, *_some, _array(float)]),
    ("coarseness", None, [_lane, *_some, _array(float)]),
    ("heights", None, [_lane, *_some, _array(float)]),
    ("merge", None, [POINTER(Forest), c_int64, *_some, _array(float)]),
    ("fingerprints", None, [POINTER(Forest), c_int64, *_some, _array(np.uint64)]),
    ("sends", None, [POINTER(Forest), c_int64, *_some, POINTER(Listing)]),
):
    _function = getattr(library, f"forest_{_name}")
    _function.restype, _function.argtypes = _result, _arguments
