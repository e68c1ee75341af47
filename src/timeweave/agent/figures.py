"""Hands what the metrics have yet to hear from an agent that stops to the next on its host."""

from __future__ import annotations

import contextlib
import zlib
from pathlib import Path

import msgspec

from timeweave.protocol.telemetry.meter import Meter
from timeweave.remote.usage import Usage


def inherit(meter: Meter, file: Path) -> None:
    with contextlib.suppress(OSError, zlib.error, msgspec.DecodeError):
        data = file.read_bytes()
        file.unlink()
        for usage in msgspec.msgpack.decode(zlib.decompress(data), type=list[Usage]):
            meter.put_back(usage)


def bequeath(meter: Meter, file: Path, now_s: float) -> None:
    """It is compressed for the checksum, since the leader believes these figures."""
    if unsent := meter.take_all(now_s):
        with contextlib.suppress(OSError):
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(zlib.compress(msgspec.msgpack.encode(unsent)))
