"""A submitted job's record. A request holds all of its demands, and an answer all of its plans.

As with every record, a field may be added, with a default, but never given another meaning.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import cached_property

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


class Request(msgspec.Struct, frozen=True):
    tag: str  # under which its `Company` is stored. It stays, though cables get other names
    weight: float = 1.0
    submitted_at: float = 0.0
    promised: bool = False  # its caller was told that it was accepted, and waits for nothing

    def covers(self, other: Request) -> bool:
        """Whether it is that request, or a later one for the same."""
        return self.tag == other.tag and self.submitted_at >= other.submitted_at


class Answer(msgspec.Struct, frozen=True, dict=True):
    """All that a job has at one time."""

    plans: tuple[str, ...] = ()  # their keys
    shape: str = ""  # as in `Company`
    lead: int = 0  # the plan whose version names it: the first, or one that was pinned alone
    extent: Demand | None = None  # as in `Company`
    alone: bool = False  # its lead was pinned alone, so its version stands for no other plan
    printed: bool = False  # a request was answered with its version, which stands for these plans
    ambiguous: bool = False  # a submit with other groups was given its version too
    has_extra: bool = False  # its last plan is for a call that was only pinned
    partial: bool = False  # it may have had further groups, of which release 0.5 kept no list
    copies: tuple[int, ...] = ()  # as in `Company`
    unlisted: bool = False  # as `partial`, but nothing suggests that it had, so it may be used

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

    @property
    def is_uncounted(self) -> bool:
        """Release 0.5 stored neither its `copies` nor its `extent`."""
        return bool(self.shape) and not self.copies


class Job(msgspec.Struct, frozen=True):
    answer: Answer = Answer()
    answered: Request = Request("")  # that `answer` is to. A pin's has no tag
    requests: tuple[Request, ...] = ()  # unanswered. The last is planned; the rest are to return to
    pins: tuple[Pin, ...] = ()  # the first is for the version that the operator named
    history: tuple[str, ...] = ()
    earlier: Answer = Answer()  # before the last request, or topology, that changed `answer`
    revision: int = 0  # of the topology, when that last happened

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

    def is_changed_by(self, answer: Answer) -> bool:
        """Where that cannot be known, a rollback must not pass over it, unless it is refused."""
        had, is_refused = self.answer, self.earlier.partial and self.earlier.plans
        if (had.versions, had.shape) != (answer.versions, answer.shape):
            return True
        return had.layout != answer.layout and not (had.is_uncounted and is_refused)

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


def row_of(job: str, name: str) -> str:
    """Where a job's request is stored, by its tag, or its answer, by its version."""
    return f"{job}/{name}"
