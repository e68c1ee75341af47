"""The tables and records that cross into C. native/pump.h describes each field."""

from __future__ import annotations

from enum import IntEnum, IntFlag

import numpy as np

LANE_BYTES, NAME_BYTES = 12, 20
MAX_FRAME_BYTES, MAX_HOPS = 4 << 20, 4096
SPARES, SAMPLES = 4, 24
HEADER_BYTES = 80  # of a frame, and of its acknowledgement

SEND, RECEIVE, COPY, FOLD, JOIN = range(5)
_INTEGERS = (f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64))
TYPES = ("", *_INTEGERS, "float16", "bfloat16", "float32", "float64")
OPS = ("sum", "avg", "min", "max", "prod")


def _record(**fields: str) -> np.dtype:
    """Each keyword is a C type, and lists its fields."""
    kinds = {"int64": "i8", "double": "f8", "float": "f4", "int32": "i4", "uint16": "u2"}
    return np.dtype([(name, kinds[kind]) for kind in fields for name in fields[kind].split()])


MOST_GAUGED, GAUGE_CLOCKS = 128, 16
SEGMENT = _record(int64="buffer offset length")
ROW = _record(
    int64="key source target stride",
    double="due_s",
    int32="kind length peer count partial addend",
)
COUNT = _record(int32="link", float="sent_bytes sent_s frames bytes entry_s exit_s")
TIE = _record(double="due_s", int32="path leader next links relays span legs padding")
SPAN = _record(int32="first count")
SAMPLE = _record(int32="path first end", float="delay_s")
GAUGED = _record(int32="path port clock", float="wait bytes_per_s")
UNANSWERED = _record(
    int32="row path attempts lost", float="age_s unheard_s lane_idle_s path_idle_s"
)
LOGGED = _record(double="sent_s acknowledged_s", int64="path")


class Flags(IntFlag):
    URGENT = 1
    TINY = 2
    WIDE = 4
    SHORT = 8
    LAZY = 16
    FED = 32


class Loss(IntEnum):
    NONE = 0
    DAMAGED = 1
    NO_ROOM = 2
    CUT = 3
