"""What agents tell the controllers about their steps: counters always, and traces on request."""

from __future__ import annotations

from typing import Literal

import msgspec

from timeweave.model.hostlist import compress
from timeweave.model.membership import Membership
from timeweave.remote.health import GroupDelays, Port, Vitals
from timeweave.remote.messages import Registration
from timeweave.remote.obstacles import Obstacle
from timeweave.remote.rendezvous import Holding, name_ranks
from timeweave.remote.usage import Usage

HEARTBEAT_EVERY_S = 3.0
ENDED_S = 15.0  # for which the late ranks of a group that has ended are still shown
MAX_NAME_LENGTH = 60


def shorten(text: str) -> str:
    return text if len(text) <= MAX_NAME_LENGTH else text[: MAX_NAME_LENGTH - 3] + "..."


def name_members(membership: Membership) -> str:
    """A group for a person. Its own name would help somebody to join it."""
    ranks = name_ranks((rank for member in membership.members for rank in member.ranks), 4)
    return f"{ranks} on {shorten(compress(member.host for member in membership.members))}"


class LateHost(msgspec.Struct):
    host: str
    rank: int  # the rank id of the one that called last
    late_s: float  # after the group's median host, less what other groups are to blame for


class GroupLateness(msgspec.Struct):
    """Moving means over a group's latest sampled steps."""

    job: str
    planned_s: float
    hosts: list[LateHost]  # the latest first
    members: str = ""
    ended_s: float | None = None  # on the root's clock


class HeldUp(msgspec.Struct):
    """A late rank spent longer in other groups than the earliest did, and most of all here."""

    group_id: int
    step: int
    for_s: float


class SlowStep(msgspec.Struct):
    """A committed step as its root saw it. `took_s` runs from the first rank's call."""

    job: str
    group: str  # as `name_members` gives it
    step: int
    call: str
    version: str
    committed_s: float  # on the root's clock
    took_s: float
    planned_s: float
    late_host: str  # which called last
    late_rank: int  # a rank id
    late_s: float  # after the first
    planning_s: float  # from then until there was a schedule
    last_host: str  # to hold its result
    last_host_s: float  # after the median host
    slow_links: dict[str, float]  # the share left of each, by the coordinator's estimate
    group_id: int = 0
    held_up: HeldUp | None = None
    saved_share: float = 0.0  # by packing, of what the root sent over the busiest links
    yielded_s: float = 0.0  # for which the root held it back for calls of a higher priority
    uneven_s: float = 0.0  # what its real counts needed beyond `planned_s`
    busiest_host: str = ""  # whose counts needed the most


class OpenCall(msgspec.Struct):
    """A step in which some of a host's ranks have been waiting."""

    membership: Membership  # less its members, which from all hosts would be their number squared
    step: int
    call: str  # empty until all of the host's ranks have called
    waited_s: float
    ranks: list[int]  # the rank ids of those that have
    planned_s: float | None  # once it has a schedule
    held: bool  # the host has its result


Awaited = Literal[
    "ranks",
    "ranks in other calls",
    "a schedule",
    "data",
    "the commit",
    "silent hosts",
    "lost ranks",
    "a reform",
]


class Wait(msgspec.Struct):
    """A step that is overdue now, or with a `step` of -1, a launch that can begin none."""

    job: str
    members: str
    step: int
    call: str
    waited_s: float
    waits_for: Awaited = "ranks"
    ranks: list[int] = []  # the rank ids that have not called
    hosts: list[str] = []  # theirs, or those that lack data
    silent: list[str] = []  # its hosts whose heartbeats are overdue
    why: str = ""  # a reform waits


class Stall(msgspec.Struct):
    """The agent's loop did not run."""

    ended_s: float
    for_s: float


class Counters(msgspec.Struct):
    """Totals since the agent started."""

    steps: int = 0
    failures: int = 0  # steps that failed while a call was open here
    sent_bytes: int = 0  # of committed steps' payload, each frame once
    resends: int = 0
    last_step_s: float = 0.0  # from this host's call to the commit
    late: dict[str, GroupLateness] = {}  # by group, for those that lately stepped under this root
    slow_steps: list[SlowStep] = []  # under this root: the slowest of each group in each second
    stalls: list[Stall] = []
    usage: Usage = msgspec.field(default_factory=Usage)  # since the last heartbeat
    saved_bytes: int = 0  # that packing took off `sent_bytes`
    lost_share: float = 0.0  # of its agent's packets of data, lately
    delays: list[GroupDelays] = []  # under this root, since the last heartbeat
    ports: list[Port] = []
    vitals: Vitals = msgspec.field(default_factory=Vitals)


class Heartbeat(msgspec.Struct):
    """POST /v1/agents/heartbeat."""

    agent: Registration
    counters: Counters
    now_s: float = 0.0  # on the clock of their times
    obstacles: list[Obstacle] = []
    release: str = ""
    open_calls: list[OpenCall] = []
    stopping: bool = False  # in order, so the end of this connection is no death
    launches: list[str] = []  # that have a group on its host
    holdings: list[Holding] = []


class TraceRequest(msgspec.Struct):
    id: str
    job: str  # empty for whichever job stepped last


class HeartbeatAnswer(msgspec.Struct):
    traces: list[TraceRequest]
    survey: bool = False  # one is under way, and has orders to poll for
    cluster_revision: int = 0
    file: str = ""  # as the cluster's
    places: int = 0  # likewise
    unknown: list[Membership] = []  # of its open calls: POST these whole to /v1/groups/members
    compare_grants: bool = False  # the agent should show which list of grants it holds


class HostStep(msgspec.Struct):
    """One committed step on one host. Times are microseconds after its commit, so not positive."""

    step: int
    call: str
    version: str
    called_us: int
    paced_us: int | None  # when it knew that all had called; None if it committed first
    held_us: int
    resends: int
    paths: list[str]
    frames: list[tuple[int, int, int, int]]  # sent, acknowledged, bytes, index in `paths`
    frames_left_out: int


class HostTrace(msgspec.Struct):
    """The steps of one group that a host still has."""

    group: int
    root_of: Membership | None  # only the root says who is in the group
    age_s: float  # of its latest commit
    steps: list[HostStep]


class TraceUpload(msgspec.Struct):
    """POST /v1/traces/{id}."""

    host: str
    groups: list[HostTrace]


class Trace(msgspec.Struct):
    """GET /v1/trace: one step of one group."""

    job: str
    step: int
    hosts: dict[str, HostStep]  # in rank order
    missing: list[str]  # members that did not answer, or no longer had the step
    members: str = ""


class Why(msgspec.Struct):
    """GET /v1/why, which adds `waits`. With no step on record it has nothing else."""

    step: SlowStep
    ago_s: float
    stalls: dict[str, float]  # by host, the seconds of the step for which its agent did not run
    slow_links: dict[str, float] = {}  # on or beside its routes: the share of the file's rate
    unplanned: list[str] = []  # those of them that were slower than its schedule was planned for
    rivals: list[str] = []  # the running jobs that claim some of its links now
    fallback: bool = False
    bottleneck: str = ""  # a link that its schedule knew to be slow, and could not do without
    bottleneck_share: float = 0.0  # of the planned time, that its repair would save
    dead_switches: list[str] = []  # those that have lost most of their cables
    bonds: dict[str, int] = {}  # the cables of its busiest and its slow links, if they are bonds
    shared_ports: list[str] = []  # its hosts that use one interface for several ports
    long_link: tuple[str, float] | None = None  # the longest that it needs, and its round trip
    flapping: dict[str, int] = {}  # the links that died more than once near it, and how often
    losses: dict[str, float] = {}  # by host, the share of its packets that were lost meanwhile
    lossy_links: dict[str, float] = {}  # those of its links that lose packets with no queue
    losing_ports: list[str] = []  # of the host that lost the most
    twins: dict[str, list[str]] = {}  # by slow link, others of which one may be slow in its place
    healed: list[str] = []  # those of `slow_links` that are no longer slow
    earlier: Why | None = None  # the step of `step.held_up`
