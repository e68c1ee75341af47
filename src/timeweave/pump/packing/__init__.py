"""A lossless codec for frames of floats. `native/packing.h` has its format and its C interface."""

from __future__ import annotations

import ctypes
import weakref
from ctypes import c_bool, c_int, c_size_t, c_void_p
from enum import IntEnum
from pathlib import Path

import numpy as np

library = ctypes.CDLL(str(Path(__file__).with_name("native.so")))
for _name, _result, *_arguments in (
    ("pack_variant_runs", c_bool, c_int),
    ("packer_new", c_void_p, c_int),
    ("packer_free", None, c_void_p),
    ("pack_encode", c_size_t, c_void_p, c_int, c_size_t, c_void_p, c_size_t, c_void_p),
    ("pack_decode", c_bool, c_void_p, c_void_p, c_size_t, c_void_p, c_size_t),
):
    getattr(library, _name).restype, getattr(library, _name).argtypes = _result, _arguments

# In the order of the pump's `Codec`.
FUNCTIONS = [
    ctypes.cast(getattr(library, name), c_void_p)
    for name in ("packer_new", "packer_free", "pack_encode", "pack_decode")
]


class Kind(IntEnum):
    """The elements' type, by numpy's name. Partial sums of 16-bit floats are `float32`."""

    bfloat16 = 0
    float16 = 1
    float32 = 2
    float8_e4m3fn = 3
    float8_e5m2 = 4


class Variant(IntEnum):
    """The vector code, slowest first. All variants write the same bytes."""

    PORTABLE = 0
    AVX2 = 1
    AVX512 = 2


VARIANTS = tuple(filter(library.pack_variant_runs, Variant))  # those that this processor runs


class Packer:
    """Packs and unpacks frames, for one thread at a time."""

    def __init__(self, variant: Variant = VARIANTS[-1]) -> None:
        if variant not in VARIANTS:
            raise ValueError(f"this processor cannot run {variant.name}")
        self.address: int = library.packer_new(variant)
        if not self.address:
            raise MemoryError
        weakref.finalize(self, library.packer_free, self.address)

    def encode(self, kind: Kind, payload: bytes, offset_bytes: int = 0) -> bytes | None:
        """The code, or None if it would save too little.

        `offset_bytes` is the payload's place in its array, since it may begin inside an element.
        """
        code = np.empty(len(payload), np.uint8)
        size = library.pack_encode(
            self.address, kind, offset_bytes, payload, len(payload), code.ctypes
        )
        return code[:size].tobytes() if size else None

    def decode(self, code: bytes, payload_bytes: int) -> bytes | None:
        """The payload, or None if this is no code for so many bytes."""
        payload = np.empty(payload_bytes, np.uint8)
        whole = library.pack_decode(self.address, code, len(code), payload.ctypes, payload_bytes)
        return payload.tobytes() if whole else None
