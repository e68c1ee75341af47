"""What a run writes down. Every process appends JSON lines to a file of its own, on one clock."""

from __future__ import annotations

import os
import time
from pathlib import Path
from typing import Any, Literal

import msgspec

REQUEST_LIMIT_S = 20.0  # how long the publisher waits for the controllers
SILENCE_S = 20.0  # after which a host is lost, by default
TIMEOUT_S = 30.0  # for a call that all ranks have made, by default
LOCAL = "local"  # the version of a call that ranks on one host served for each other
Kind = Literal[
    "all-to-all", "varying", "all-gather", "reduce-scatter", "all-reduce", "broadcast", "barrier"
]


class Event(msgspec.Struct, tag=True, kw_only=True):
    at: float = msgspec.field(default_factory=time.time)


class RankEvent(Event, kw_only=True):
    group: str  # the job, and which launch of it
    rank: int  # its launch id
    host: str
    pid: int


class Joining(RankEvent):
    """It calls connect(), reform() or run(), or `run` says that its generation has failed."""

    failure: str = ""


class Relaunched(RankEvent):
    """The first step of a launch whose name earlier launches had."""

    name: str
    step: int


class Refused(RankEvent):
    error: str


class Joined(RankEvent):
    generation: int
    members: list[int]
    hosts: list[str]
    committed_step: int | None = None  # only reform() gives it, like the next
    counted: bool | None = None  # None also where reform() does not know
    buffers_changed: bool = False  # since the last calls ended; the one below aside
    in_place: list[int] | None = (
        None  # the buffer of the first call that raised, if it has only one
    )
    unreceived: list[int] = []  # the digests of the messages that reform() gave


class Called(RankEvent):
    generation: int
    index: int  # the rank's own count of its calls in this generation
    kind: Literal[Kind, "dispatch", "combine"]
    sent: list[int]  # a digest of each block of the input
    in_place: bool = False  # its input is its output
    floats: str = ""  # the type and length of its input, if it sums floats
    root: int = 0  # of a broadcast
    size: int = 0  # the bytes of its larger buffer
    chained: bool = False  # its output is the input of the call before, which is in flight
    closing: bool = False  # it gathers the update of a step of `run`


class Ended(RankEvent):
    """The end of the process's oldest call in flight."""

    outcome: Literal["returned", "unknown", "failed"]
    got: list[int]  # a digest of each block of the output
    input_changed: bool = False
    all_bits_set: bool = False
    versions: tuple[str, ...] = ()  # one for each of its steps
    fallback: bool = False
    step: int | None = None
    error: str = ""
    retry_accepted: bool = False  # a call after the error, before any reform, did not raise
    rounded: int | None = None  # a hash of the float sums whose terms are the same in every call
    saved_bytes: int = 0  # by packing, on its host
    done_at: float | None = None  # where its rank may have been blocked in starting a later call


class Sent(RankEvent):
    """It is about to send a message."""

    generation: int
    to: int
    label: int  # the message's tag
    digest: int


class Received(RankEvent):
    """A receive has ended. Those from one rank are noted in the order in which they began."""

    generation: int
    source: int
    label: int
    digest: int | None  # None if it failed for certain
    all_bits_set: bool = False
    unknown: bool = False  # it raised OutcomeUnknown


class Unsent(RankEvent):
    """A send has failed for certain."""

    digest: int


class Delivered(RankEvent):
    """A send has returned."""

    digest: int


class Overwritten(RankEvent):
    """A buffer of its last batch is no longer as it was when its call ended."""


class Seen(msgspec.Struct, frozen=True):
    """A state, as its rank's program sees it."""

    step: int
    updates: int  # the state's own count of those that were applied to it
    digest: int
    shard_of: int | None = None  # the rank whose shard it has at this step, if it has any rank's


class Began(RankEvent):
    """`compute` is called."""

    generation: int
    state: Seen


class Computed(RankEvent):
    """`compute` returns."""

    generation: int
    step: int
    update: int


class Applied(RankEvent):
    """`apply` returns."""

    generation: int  # that computed the update
    update: int
    state: Seen  # before
    after: int  # the digest


class Finished(RankEvent):
    """`run` has returned."""

    state: Seen


class TooLate(RankEvent):
    """`run` has said that the job has ended."""

    error: str


class Intruded(RankEvent):
    """A process of a second launch tries to get into the first, or has got in."""

    admitted: bool


class Crashed(RankEvent):
    error: str


class Launched(Event):
    group: str
    ranks: int
    hosts: list[str] = []
    silence_s: float = SILENCE_S
    spares: int = 0  # ranks beside those; such a job's state is sharded too
    timeout_s: float = TIMEOUT_S
    long_s: float = 0.0  # that some of the cluster's calls are planned for, if any are long


class Ending(Event):
    """The driver lets a job under `run` do its last steps, and keeps one host's ranks out."""

    group: str
    steps: int
    without: str


class Stopped(Event):
    """The driver is about to kill this launch."""

    group: str


class Injected(Event):
    number: int
    fault: dict[str, Any]
    victims: list[str]  # the hosts that it kills, freezes or cuts off from the links
    missed: bool = False  # the processes that it was aimed at had already ended


class Undone(Event):
    number: int


class Settled(Event):
    """The driver has undone every fault, and has stopped waiting for recovery."""

    healed_at: float
    groups: list[str]
    controllers_ready: bool
    crashed: list[str]
    controllers: int = 3
    in_vain: bool = False  # it gave up, and so injects no more faults


class Asked(Event):
    """A submit or a rollback, recorded when it ends. Its size tells it from the job's others."""

    job: str
    size: int
    version: str  # empty unless it was acknowledged
    error: str = ""
    refused: bool = False  # the error is the controllers' answer, and not the lack of one


class Read(Event):
    """The size of the schedule that the controllers say a job has now; None if they know no job."""

    job: str
    size: int | None


class Fetched(Event):
    version: str
    state: Literal["verified", "missing", "damaged", "invalid", "unavailable"]
    size: int | None = None
    final: bool = False  # after the last fault
    gateways: int = 0  # hosts without ranks that it has copy or sum
    short_bytes: float = 0  # if it can be a direct schedule: the largest call that can be short
    ranks: int = 0  # that it was planned for, if it is an all-to-all


class Labelled(Event):
    """Whether each version is a fallback, by the controllers' list at the end."""

    fallbacks: dict[str, bool]


class Queued(Event):
    """A submit that does not wait, recorded when it ends."""

    job: str
    size: int
    accepted: bool


class Answered(Event):
    """The size of the schedule that such a job has at the end; None if it has none."""

    job: str
    size: int | None


AnyEvent = (
    Joining | Relaunched | Refused | Joined | Called | Ended | Overwritten | Crashed
    | Launched | Stopped | Injected | Undone | Settled | Asked | Read | Fetched
    | Sent | Unsent | Delivered | Received | Labelled | Queued | Answered
    | Began | Computed | Applied | Finished | TooLate | Intruded | Ending
)  # fmt: skip


class Writer:
    def __init__(self, folder: Path, name: str) -> None:
        self._fd = os.open(folder / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def __call__(self, event: Event) -> None:
        os.write(self._fd, msgspec.json.encode(event) + b"\n")


class Reader:
    """Follows a record as it grows. A line that a kill cut short is never returned."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._offsets: dict[Path, int] = {}
        self._decoder = msgspec.json.Decoder(AnyEvent)

    def new_events(self) -> list[Event]:
        events: list[Event] = []
        for path in self._folder.glob("*.jsonl"):
            offset = self._offsets.get(path, 0)
            with path.open("rb") as file:
                file.seek(offset)
                lines, newline, _ = file.read().rpartition(b"\n")
            self._offsets[path] = offset + len(lines) + len(newline)
            events += self._decoder.decode_lines(lines)
        return sorted(events, key=lambda event: event.at)
