"""The JSON bodies that commands and controllers exchange."""

from __future__ import annotations

from typing import Annotated, Literal

import msgspec

from timeweave.model.experts import Experts
from timeweave.model.workload import Collective
from timeweave.remote.health import Move, Port, SickHost
from timeweave.remote.obstacles import Obstacle
from timeweave.remote.telemetry import Wait

DEFAULT_JOB = "default"
MAX_UPLOAD_BYTES = 512 << 20  # a schedule, or a job with its matrix
MAX_JOB_ITEMS = 4_000_000  # in all of a job's lists. Decoding them holds the leader up for 0.3 s

Weight = Annotated[float, msgspec.Meta(ge=1e-3, le=1e3)]
NamedLink = tuple[str, str, int]  # from, to, and its place among the links between those two


NO_PLANNER = "the planner cannot start"  # a `Health.detail` that waiting will not change


class Health(msgspec.Struct):
    ready: bool
    index: int
    leader: int | None
    detail: str = ""  # why it is not ready
    release: str = ""  # empty before 0.3


class GroupRequest(msgspec.Struct, forbid_unknown_fields=True):
    """One group's call. The fields are as in `JobRequest`."""

    collective: Collective
    hosts: tuple[str, ...]
    ranks: tuple[int, ...] = ()
    size: int | None = None
    matrix: bytes | None = None
    varying: bool = False
    experts: Experts | None = None


class JobRequest(msgspec.Struct, forbid_unknown_fields=True):
    collective: Collective | None = None  # needed unless it has `groups`
    hosts: tuple[str, ...] = ()  # in rank order; default: every undrained host that has ranks
    ranks: tuple[int, ...] = ()  # for each of `hosts`; default: all that it has
    size: int | None = None
    matrix: bytes | None = None  # row by row, as little-endian unsigned integers of one width
    varying: bool = False
    avoid_links: tuple[NamedLink, ...] = ()
    no_relay: tuple[str, ...] = ()
    message_cost_s: float | None = None  # default: what an agent spends on a frame
    experts: Experts | None = None  # makes an all-to-all a dispatch and its combine
    weight: Weight | None = None  # default: the job's present weight, or 1
    wait: bool = True  # False: answer as soon as the request is durable
    groups: tuple[GroupRequest, ...] = ()  # planned in place of a call among all of `hosts`


class VersionInfo(msgspec.Struct):
    version: str
    fallback: bool
    job: str  # the one that it was first published for
    collective: Collective
    hosts: int
    ranks: int
    size: int | None
    method: str
    finish_s: float
    bound_s: float  # on the share of the links that it was planned for
    ratio: float
    published_at: float  # Unix time
    in_use: bool


class PlanInfo(msgspec.Struct):
    """One of the schedules that a job needs."""

    collective: Collective
    size: int | None
    version: str  # empty until one is published
    fallback: bool
    current: bool  # False while a better one is due
    finish_s: float | None
    bound_s: float | None
    error: str
    bound_alone_s: float | None = None  # with no other job; only from GET /v1/jobs/{name}/bounds
    hosts: str = ""  # as a host list
    ranks: int = 0
    varying: bool = False
    experts: bool = False
    pinned: bool = False
    copies: int = 1  # submitted groups with this very call. The times are for all of them


class JobInfo(msgspec.Struct):
    name: str
    version: str  # empty until the first is published, and for a job that was never submitted
    fallback: bool
    submitted: bool  # False for a job that is known only from its running groups
    pending: bool  # its latest request has no schedule yet
    pinned: bool  # an operator chose its version, and that is in force
    weight: float
    share: float  # of its most contended link
    groups: int  # that are running
    history: list[str]  # the versions that it was given by request, oldest first
    plans: list[PlanInfo]
    silent_hosts: list[str] = []  # those with no agent. Until it runs, it then costs others nothing
    pin: str = ""  # the version that the operator chose, in force or not
    pin_aside: str = ""  # why it is not in force
    previous: str = ""  # the version that a rollback would return it to
    layout: str = ""  # a digest of its hosts, limits and counts of like groups
    revision: int = 0  # its present one; 0 until a request has been answered
    previous_revision: int = 0  # that a rollback would return it to; 0 if none
    returned_to: int = 0  # the revision that its present one is a rollback to
    replanned: str = ""  # why that rollback could not use the earlier schedules
    owner: str = ""  # the name of the grant that submitted it; empty for the administrator
    # For how long one call of every group keeps its fullest link busy, and the least that the links
    # allow. Only from GET /v1/jobs/{name}/bounds and GET /v1/status?bounds.
    links_s: float | None = None
    links_bound_s: float | None = None


class LiveTopology(msgspec.Struct):
    """GET /v1/topology. Each list has a number for every directed link."""

    topology: msgspec.Raw  # as it was applied
    working: list[float]  # the measured part of its rate; 0 if it is dead or drained
    shares: list[float]  # what a new job of weight 1 would get of that
    out_of_service: list[str]  # the hosts that are drained or have no agent
    taken: list[str]  # the hosts that other jobs have, or keep as spares


class CallInfo(msgspec.Struct):
    collective: Collective
    hosts: str  # as a host list
    ranks: int
    size: int | None
    version: str
    copies: int


class RevisionInfo(msgspec.Struct):
    number: int
    kind: Literal["submit", "publish", "rollback", "upgrade"]
    version: str  # that the command printed
    made_at: float | None  # Unix time. This and `weight` are None if an earlier release lost them
    weight: float | None
    returned_to: int
    gap: str  # why no rollback can return to it
    plans: list[CallInfo]


class Rollback(msgspec.Struct, forbid_unknown_fields=True):
    version: str = ""  # one schedule to pin, in place of a revision
    job: str = ""  # default: the one that has had that version
    to: int | None = None  # default: the job's `previous_revision`
    alone: bool = False  # pin the version, though a submit with groups printed it


class Collect(msgspec.Struct, forbid_unknown_fields=True):
    versions: list[str] = []  # default: every version that is not in use
    keep: Annotated[int, msgspec.Meta(ge=0)] = 0  # spare this many of the newest unused ones


class Applied(msgspec.Struct):
    revision: int
    wiring: str
    address_base: str | None


class Drain(msgspec.Struct, forbid_unknown_fields=True):
    target: str
    undo: bool = False


class Drained(msgspec.Struct):
    hosts: list[str]
    links: list[str]
    jobs: list[str]  # those that still have ranks on a drained host
    switches: list[str] = []


class HostInfo(msgspec.Struct):
    name: str
    state: Literal["live", "silent", "drained"]
    heard_s_ago: float | None


class SlowLink(msgspec.Struct):
    link: int
    name: str
    factor: float


class MeasuredLink(msgspec.Struct):
    link: int
    name: str
    file_gbps: float
    measured_gbps: float
    rated_s_ago: float | None = None  # a rate stands until enough traffic shows another


class LateRank(msgspec.Struct):
    job: str
    rank: int  # a rank id
    host: str
    late_s: float  # after its group's median host, as a moving mean
    planned_s: float  # of that group's steps
    heard_s_ago: float
    members: str = ""  # of that group
    ended_s_ago: float | None = None


class QueueInfo(msgspec.Struct):
    waiting: int
    solving: int
    unanswered: int  # of the schedules that are needed, those with no version yet
    workers: int


class Status(msgspec.Struct):
    leader: int
    revision: int
    wiring: str
    hosts: list[HostInfo]
    slow_links: list[SlowLink]
    drained_links: list[str]
    jobs: list[JobInfo]
    versions: int
    fallbacks: int  # fallback schedules that some job has now
    queue: QueueInfo
    links: list[MeasuredLink] = []  # those whose rate is not the file's
    late_ranks: list[LateRank] = []
    slowing_links: dict[str, float] = {}  # the share left, as steps meet them: not yet planned for
    obstacles: list[Obstacle] = []  # to hashing, or to tracing routes
    releases: dict[str, list[str]] = {}  # the hosts whose agents run each; "" is before 0.3
    waits: list[Wait] = []
    revoked: list[str] = []  # names
    drained_nodes: list[str] = []  # hosts and switches, even those that the topology lacks
    spares: dict[str, list[str]] = {}  # by job, the hosts that wait as spares
    twins: dict[str, list[str]] = {}  # by slow link, others of which one may be slow in its place
    waiting_grants: list[str] = []  # names, while the controllers have no list of grants
    lossy_links: dict[str, float] = {}  # the share of packets that each loses with no queue
    bad_ports: list[Port] = []
    sick_hosts: list[SickHost] = []  # that still have ranks; the costliest first
    moves: list[Move] = []  # of the last day, in order
