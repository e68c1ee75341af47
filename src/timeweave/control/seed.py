"""What a new cluster starts from."""

from __future__ import annotations

import contextlib
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import msgspec

from timeweave.model.topology import Topology
from timeweave.remote.durable import write_durably


class _Flags(msgspec.Struct, omit_defaults=True):
    slowdown: float | None = None
    mtu: int | None = None


@dataclass(frozen=True)
class Seed:
    """It counts until the store has a topology. None is what the operator has not said."""

    topology: Topology | None
    slowdown: float | None = None
    address_base: str | None = None
    mtu: int | None = None

    @property
    def settings(self) -> dict[str, Any]:
        return msgspec.to_builtins(_Flags(self.slowdown, self.mtu))

    def remembered(self, data: Path) -> Seed:
        """With the flags of this disk's earlier starts, in which it may never have led."""
        file, earlier = data / "first-flags.json", {}
        with contextlib.suppress(OSError, msgspec.DecodeError):
            earlier = msgspec.to_builtins(msgspec.json.decode(file.read_bytes(), type=_Flags))
        if (flags := earlier | self.settings) != earlier:
            with contextlib.suppress(OSError):
                write_durably(file, msgspec.json.encode(flags))
        return replace(self, **flags)
