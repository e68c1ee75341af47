"""Why a generation of a group has ended, in fields that a program can act on."""

from __future__ import annotations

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
MOST_NAMED = 256  # links; and, between agents, ranks that are not all of their hosts'


class Cause(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    kind: Kind = "other"
    ranks: tuple[int, ...] = ()  # rank ids. Between agents, empty for all of the `hosts`' ranks
    hosts: tuple[str, ...] = ()
    links: tuple[str, ...] = ()

    def to_pass_on(self) -> Cause:
        """Short enough for a datagram."""
        ranks = self.ranks if len(self.ranks) <= MOST_NAMED else ()
        return Cause(self.kind, ranks, self.hosts[:MOST_NAMED])
