"""Who is in a group. The controller decides it; clients hand it to their agents."""

from __future__ import annotations

import msgspec


class Member(msgspec.Struct, frozen=True):
    host: str
    incarnation: int  # random, and new each time the host's agent starts
    ranks: tuple[int, ...]  # the ids that its ranks were launched with, ascending


class Membership(msgspec.Struct, frozen=True):
    """One generation of a group. A rank's number is its position among the members' ranks."""

    job: str
    group: str  # unique to one launch and one subgroup
    generation: int  # 0, and one more after each reform
    members: tuple[Member, ...]  # in rank order; the first one's agent is the root
    committed_step: int = -1  # the last step of earlier generations that counts
