"""A job's records. A request holds all of its demands, and an answer all of its plans.

As with every record, a field may be added, with a default, but never given another meaning.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Literal

import msgspec
from msgspec.structs import replace

from timeweave.control.state.records import Demand, Pin
from timeweave.remote.messages import digest


class Company(msgspec.Struct, frozen=True, dict=True):
    """All that one submit asks for: a call for each group, or just one."""

    shape: str  # of all the job's hosts and ranks; empty if it has no groups
    demands: tuple[Demand, ...]
    extent: Demand | None = None  # with groups: the job's own hosts, ranks and limits
    copies: tuple[int, ...] = ()  # with groups: how many of them have each demand

    @cached_property
    def members(self) -> frozenset[Demand]:
        return frozenset(self.demands)

    @cached_property
    def tag(self) -> str:
        return digest(self if self.shape else self.demands[0])


class Return(msgspec.Struct, frozen=True):
    """What a rollback states about the revision that it makes."""

    to: int
    is_undo: bool  # it named no revision, so a repeat goes no further
    replanned: str = ""  # why that revision's schedules could not run


class Request(msgspec.Struct, frozen=True):
    tag: str  # under which its `Company` is stored. It stays, though cables get other names
    weight: float = 1.0
    submitted_at: float = 0.0
    promised: bool = False  # its caller was told that it was accepted, and waits for nothing
    back: Return | None = None  # if a rollback asks for it

    def covers(self, other: Request) -> bool:
        """Whether it is that request, or a later one for the same."""
        return self.tag == other.tag and self.submitted_at >= other.submitted_at


class Answer(msgspec.Struct, frozen=True, dict=True):
    """All that a job has at one time."""

    plans: tuple[str, ...] = ()  # their keys
    shape: str = ""  # as in `Company`
    lead: int = 0  # the plan whose version names it: the first, or one that was pinned alone
    extent: Demand | None = None  # as in `Company`
    has_extra: bool = False  # its last plan is for a call that was only pinned
    copies: tuple[int, ...] = ()  # as in `Company`

    @cached_property
    def versions(self) -> tuple[str, ...]:
        return tuple(key.partition("/")[0] for key in self.plans)

    @property
    def version(self) -> str:
        return self.versions[self.lead] if self.plans else ""

    @property
    def layout(self) -> tuple[str, Demand | None, tuple[int, ...]]:
        """What a submit can change with no change of any schedule."""
        return self.shape, self.extent, self.copies


class Revision(msgspec.Struct, frozen=True):
    """What one submit, publish or rollback gave to a job. Replans never touch it.

    Its request is its plans' demands. They are rewritten only so that they keep naming the same
    cables. Once a plan is collected, the revision keeps only its lead, and has a `gap`.
    """

    kind: Literal["submit", "publish", "rollback", "upgrade"]
    answer: Answer
    weight: float | None  # None if an earlier release did not keep it
    made_at: float = 0.0  # 0 likewise
    chosen: bool = False  # an operator chose its lead, so no other schedule may stand in
    back: Return | None = None
    gap: str = ""  # why its request is not known
    topology_since: int = 0  # as in the cluster's settings when it was made
    owner: str = ""  # the job's at that time, who gets it back if it is removed and rolled back


class Job(msgspec.Struct, frozen=True):
    answer: Answer = Answer()  # that of `present_revision`, or its replans
    answered: Request = Request("")  # that `answer` is to. A pin's has no tag
    requests: tuple[Request, ...] = ()  # unanswered. The last is planned; the rest are to return to
    pins: tuple[Pin, ...] = ()  # the first is for the version that the operator named
    history: tuple[str, ...] = ()
    present_revision: int = 0
    previous_revision: int = 0  # the one before the last revision that changed the job
    owner: str = ""  # the grant's name that first submitted it; empty for the administrator

    @property
    def latest(self) -> Request:
        return self.requests[-1] if self.requests else self.answered

    @property
    def weight(self) -> float:
        return self.latest.weight

    @property
    def submitted_at(self) -> float:
        return self.latest.submitted_at

    @property
    def is_empty(self) -> bool:
        return not (self.answer.plans or self.requests)

    def keeping(self, is_kept: Callable[[Request], bool]) -> Job:
        return replace(self, requests=tuple(filter(is_kept, self.requests)))


def limited_as(job: Demand | None, call: Demand) -> Demand:
    return replace(call, avoid_links=job.avoid_links, no_relay=job.no_relay) if job else call


def extent_of(groups: Sequence[Demand]) -> Demand:
    """The least that a job with these groups has, if it did not name its hosts."""
    ranks: dict[str, int] = {}
    for group in groups:
        for host, count in zip(group.hosts, group.ranks, strict=True):
            ranks[host] = max(count, ranks.get(host, 0))
    extent = Demand("all-to-all", tuple(ranks), tuple(ranks.values()), 0)
    return limited_as(groups[0], extent)


def row_of(job: str, name: str | int) -> str:
    """Where a job's request is stored, by its tag, or its revision, by its number."""
    return f"{job}/{name}"
