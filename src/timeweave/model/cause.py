"""Why a generation of a group has ended, in fields that a program can act on."""

from __future__ import annotations

import zlib
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import Literal

import msgspec

Kind = Literal[
    "dead",  # a host's agent has stopped
    "silent",  # a host or a rank is frozen or cut off, or its machine is gone
    "left",  # a rank has exited, or closed the group
    "aborted",
    "late",
    "slow",
    "mismatch",  # of the ranks' calls or counts
    "no-schedule",
    "other",
]
MOST_NAMED = 256  # links; and, between agents, ranks that are spelled out


class Cause(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    kind: Kind = "other"
    ranks: tuple[int, ...] = ()  # rank ids. Between agents, empty for all of the `hosts`' ranks
    hosts: tuple[str, ...] = ()
    links: tuple[str, ...] = ()
    further: bytes = b""  # between agents: the steps from the last of `ranks` to the rest, packed
    is_partial: bool = False  # its `hosts` may have other ranks, so cannot stand for many `ranks`

    @classmethod
    def of_ranks(cls, kind: Kind, ids: Sequence[int]) -> Cause:
        """For a datagram."""
        steps = [after - before for before, after in pairwise(ids[MOST_NAMED - 1 :])]
        further = zlib.compress(msgspec.msgpack.encode(steps)) if steps else b""
        return cls(kind, tuple(ids[:MOST_NAMED]), further=further)

    def all_ranks(self) -> tuple[int, ...]:
        if not self.further:
            return self.ranks
        steps = msgspec.msgpack.decode(zlib.decompress(self.further), type=list[int])
        return *self.ranks[:-1], *accumulate(steps, initial=self.ranks[-1])

    def to_pass_on(self) -> Cause:
        """Short enough for a datagram."""
        ranks = self.ranks[:MOST_NAMED] if self.is_partial or len(self.ranks) <= MOST_NAMED else ()
        return Cause(self.kind, ranks, self.hosts[:MOST_NAMED])
