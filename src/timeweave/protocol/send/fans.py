"""Gives the paths on which a hash chooses the links their *fans* (pump/native/fans.c).

While routes are not known, two paths between the same ports differ only in name. So they share one
fan, and a new plan or deal opens no connection.
"""

from __future__ import annotations

from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import Path
from timeweave.pump.pump import Lane, Net

STRANDS = 8  # a fan's connections, at most
FIRST_STRAND = 64  # a lane whose last byte is this or more is one of those
FANNED_STRIPES = (256 - FIRST_STRAND) // STRANDS


def is_strand(lane: Lane) -> bool:
    return lane[-1] >= FIRST_STRAND


class Fans:
    def __init__(self, net: Net, fabric: Fabric) -> None:
        self._net, self._fabric = net, fabric
        self._firsts: dict[tuple[int, int, int], tuple[int, Lane]] = {}  # by ports and stripe
        self._from_port: dict[int, Lane] = {}

    @property
    def first_strands(self) -> list[Lane]:
        """One from each of this host's ports."""
        return list(self._from_port.values())

    def add(self, number: int, path: Path, lane: Lane) -> Lane:
        """Returns the lane by which a new path's frames first leave while routes are not known."""
        if self._fabric.knows_routes or len(leg := self._fabric.legs(path)[0]) <= 2:
            return lane
        stripe = FIRST_STRAND + lane[-1] % FANNED_STRIPES * STRANDS
        own = number, lane[:-1] + bytes([stripe])
        like, strand = self._firsts.setdefault((leg[0], leg[-1], stripe), own)
        self._net.share_fan(number, like, stripe, self._fabric.table.tail[leg[-1]])
        self._from_port.setdefault(leg[0], strand)
        return strand
