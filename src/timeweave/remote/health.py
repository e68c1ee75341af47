"""What hosts cost their jobs: the facts that agents report, and what the leader concludes."""

from __future__ import annotations

from typing import Literal

import msgspec

# A host's rank calls late, its ports are slow, its packets are lost, or its agent does not run.
Symptom = Literal["late", "ports", "packets", "stalls"]
LostTo = Symptom | Literal["load", "uneven", "links", "planning", "failure", "other"]


class HostDelay(msgspec.Struct, array_like=True):
    """What a group's steps would have gained if one host had been like most."""

    host: str
    symptom: Symptom
    lost_s: float
    longest_s: float  # the most of that in one step
    rank: int = -1  # the id of the host's rank that last called late


class GroupDelays(msgspec.Struct, array_like=True):
    """Where a group's time went since its root's last heartbeat."""

    job: str
    launch: str
    group_id: int
    span_s: float  # up to the latest commit
    computing_s: float  # the median host's, between calls
    overrun_s: float  # from the last call to the commit, beyond what the counts need
    uneven_s: float  # what the counts need beyond the plan
    planning_s: float
    busiest_host: str  # whose counts needed the most
    links_s: float  # what whole links would have saved, beyond what any one host's would
    slowest_link: str
    has_dead_trunk: bool  # a link between switches
    hosts: list[HostDelay]


class Vitals(msgspec.Struct, array_like=True):
    """One host since its last heartbeat."""

    span_s: float = 0.0
    paused_s: float = 0.0  # for which its agent was stopped, throttled or swapped out
    longest_stall_s: float = 0.0
    working_s: float = 0.0  # its agent's loop had a processor
    queued_s: float = 0.0  # and waited for one
    # By launch: what its busiest rank sent or got in a mean call with counts or tokens.
    load_bytes: dict[str, float] = {}


class Port(msgspec.Struct):
    """Totals since its agent started."""

    name: str  # of the link that leaves it
    link: int
    sent: int  # packets
    lost: int  # of those, wherever on their way
    damaged: int  # frames that came in by it, and were sent again


class SickHost(msgspec.Struct, frozen=True):
    job: str
    host: str
    symptom: Symptom
    share: float  # of the job's time, that it loses to this host
    for_s: float
    stays: str = ""  # why its ranks are not being moved

    @property
    def evidence(self) -> str:
        return f"{SYMPTOMS[self.symptom]}, which cost {self.share:.0%} of {self.for_s:.0f} s"


class Move(msgspec.Struct, frozen=True):
    """An order to give one host's ranks to a spare. It binds one launch only."""

    job: str
    host: str
    ranks: tuple[int, ...]
    generation: int  # in which it was given
    at_s: float  # Unix time
    reason: str
    symptom: Symptom | None = None  # None if somebody asked for the move
    share: float = 0.0
    others: tuple[str, ...] = ()  # the hosts that cost the job time too
    to: str = ""  # once it has been made
    cost_s: float = 0.0  # for which the job then stood still, if that is known
    was_futile: bool = False  # the job at once lost as much to another host
    came_along: bool = False  # and that was the ranks' new host


class MoveRequest(msgspec.Struct, forbid_unknown_fields=True):
    hosts: list[str]
    launch_id: str = ""  # needed only if several of the job's launches have ranks on them


class Moving(msgspec.Struct):
    launch: str  # its name
    moves: list[Move]  # the latest from each host


class Lost(msgspec.Struct, frozen=True):
    cause: LostTo
    lost_s: float
    where: str = ""  # a host, or a link
    rank: int = -1
    ago_s: float = 0.0  # since the last of it


class JobLosses(msgspec.Struct):
    job: str
    within_s: float  # as was asked, or since this leader began
    sick: list[SickHost]  # now
    lost: list[Lost]  # the costliest first
    moves: list[Move]
    missing: list[int] = []  # the ranks that its running launches go on without


SYMPTOMS: dict[Symptom, str] = {
    "late": "its rank keeps calling last",
    "ports": "its ports are slow",
    "packets": "its packets are lost",
    "stalls": "its agent is paused or starved",
}
