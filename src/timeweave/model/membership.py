"""Who is in a group. The controller decides it; clients hand it to their agents."""

from __future__ import annotations

from enum import IntEnum
from typing import Annotated

import msgspec

from timeweave.cached import cached_property

QUORUM = 0.5  # the share of a group that may go on without the rest
SILENCE_S = 20.0  # after which a host or a rank is lost, at the latest; a pause of 15 s must pass
LEAST_SILENCE_S = 0.25  # a healthy process can take nearly as long to prove that it is alive
LEAST_PRIORITY, MOST_PRIORITY = -100, 100  # of a group, among those of its job

Silence = Annotated[float, msgspec.Meta(ge=LEAST_SILENCE_S, le=SILENCE_S)]
Priority = Annotated[int, msgspec.Meta(ge=LEAST_PRIORITY, le=MOST_PRIORITY)]


class Departure(IntEnum):
    """Whether a generation has ended only because a rank has gone, which need not be a fault."""

    NONE = 0
    EXITED = 1  # an agent cannot tell a rank that has finished from one that has crashed
    FINISHED = 2  # it has said that it has no more messages


class Member(msgspec.Struct, frozen=True):
    host: str
    incarnation: int  # random, and new each time the host's agent starts
    ranks: tuple[int, ...]  # the ids that its ranks were launched with, ascending


class Membership(msgspec.Struct, frozen=True, dict=True):
    """One generation of a group. A rank's number is its position among the members' ranks."""

    job: str
    group: str  # unique to one launch and one subgroup
    generation: int  # 0, and one more after each reform
    members: tuple[Member, ...]  # in rank order; the first one's agent is the root
    committed_step: int = -1  # the last step of earlier generations that counts
    launch: str = ""  # random, and new each time that a launch starts under the group's name
    silence_s: Silence = SILENCE_S
    epoch: str = ""  # the controllers', at its reform. After a restore a number can come twice

    @cached_property
    def size(self) -> int:
        return sum(len(member.ranks) for member in self.members)

    def share(self, hosts: int, ranks: int) -> float:
        """The share of the group that so many hosts or so many ranks are, whichever is more."""
        return max(hosts / len(self.members), ranks / self.size)
