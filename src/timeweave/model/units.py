"""Sizes and durations as people write them."""

from __future__ import annotations

import re
from fractions import Fraction

from timeweave.errors import InputError

_SIZE = re.compile(r"(\d{1,30}(?:\.\d{1,30})?(?:e\+?\d{1,2})?)\s*([a-z]*)", re.I | re.ASCII)
_UNITS = {"": 1, "b": 1} | {
    prefix + suffix: base**power
    for power, prefix in enumerate("kmgtp", 1)
    for suffix, base in (("ib", 1024), ("i", 1024), ("", 1024), ("b", 1000))
}


def parse_size(size: str | float) -> int:
    """Bytes in `128MiB`, `1.5 GB` or `4096`. A bare `K`, `M` or `G` is binary, as in nccl-tests."""
    match = _SIZE.fullmatch(str(size).strip())
    if not match or match[2].lower() not in _UNITS:
        raise InputError(f"{size!r} is not a size; write bytes, or a number and unit like 128MiB")
    if match[2].endswith("b") and match[2][0].isupper():
        raise InputError(f"{size!r} reads as bits; sizes are in bytes, like 128MiB or 128MB")
    count = Fraction(match[1]) * _UNITS[match[2].lower()]
    if count.denominator != 1:
        raise InputError(f"{size!r} is not a whole number of bytes")
    return int(count)


def format_size(count: float) -> str:
    """Bytes for people, such as `1.5 GiB`."""
    units = ("B", "KiB", "MiB", "GiB", "TiB", "PiB")
    power = sum(count >= 1024**step for step in range(1, len(units)))
    return f"{count / 1024**power:.4g} {units[power]}"


def format_time(seconds: float) -> str:
    """A duration for people, such as `403.2 ms`."""
    units = ("s", "ms", "us", "ns")
    power = sum(0 < seconds < 1000.0**-step for step in range(len(units) - 1))
    return f"{seconds * 1000**power:.5g} {units[power]}"
