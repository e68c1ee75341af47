"""Gives each long path its *sheaf* of connections (pump/native/sheaves.c)."""

from __future__ import annotations

from timeweave.protocol.fabric import TCP_IP_BYTES, Fabric
from timeweave.protocol.long_links import long_links
from timeweave.protocol.slices import Path
from timeweave.pump.pump import Net


class Sheaves:
    def __init__(self, net: Net, fabric: Fabric) -> None:
        self._net, self._fabric = net, fabric
        self._long = frozenset(long_links(fabric.topology).nonzero()[0].tolist())
        self._firsts: dict[Path, int] = {}

    def add(self, number: int, path: Path) -> None:
        """Call this once a path has a number. A relayed one must keep within its credit instead."""
        fabric = self._fabric
        if self._long.isdisjoint(path) or fabric.describe(path).relays:
            return
        like = self._firsts.setdefault(path, number)
        self._net.share_sheaf(number, like, fabric.mtu - TCP_IP_BYTES)
