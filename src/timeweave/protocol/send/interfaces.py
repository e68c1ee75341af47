"""What the parts of `Paths` need of it, and of a version's `Choices`."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from typing import Protocol

import numpy as np

from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import Path, Slice
from timeweave.pump.pump import Net


class NumberedPaths(Protocol):
    fabric: Fabric
    me: int
    net: Net
    paths: list[Path]
    silent_hosts: tuple[int, ...]

    def number(self, path: Path, stripe: int = 0, throughout: bool = False) -> int: ...


class Allowed(Protocol):
    """The links and hosts that a version may use."""

    fabric: Fabric
    part: Slice
    notable_links: np.ndarray

    @property
    def paths(self) -> NumberedPaths: ...
    @property
    def nodes(self) -> Collection[int]: ...
    @property
    def forbidden(self) -> Mapping[int, float]: ...
    @property
    def rate(self) -> np.ndarray: ...
