"""What the conductor of a benchmark and its rank programs say to each other.

They use a Unix socket in the file system, which no fault touches and no shaped link carries.
"""

from __future__ import annotations

import msgspec

from timeweave.bench.payload import Traffic

MAX_MESSAGE_BYTES = 1 << 17
SPEC_FILE = "spec.json"


class GroupCall(msgspec.Struct, frozen=True):
    name: str
    ranks: tuple[int, ...]  # of the whole job
    hosts: tuple[str, ...]
    traffic: Traffic


class Spec(msgspec.Struct, frozen=True):
    sender: str
    traffic: Traffic
    hosts: tuple[str, ...]
    plain_arrays: bool = False
    reproducible: bool = False
    arrival_timeout_s: float = 30.0
    timeout_s: float = 30.0
    calls: tuple[GroupCall, ...] = ()  # if there are any, they run in place of `traffic`


class Prepare(msgspec.Struct, tag=True):
    serial: int  # counts every attempt at every step
    step: int


class Go(msgspec.Struct, tag=True):
    serial: int
    at_s: float  # on the monotonic clock, which a testbed's processes share


class Check(msgspec.Struct, tag=True):
    serial: int


class Commit(msgspec.Struct, tag=True):
    """Ends a turn, whether or not it held an attempt."""


class Hello(msgspec.Struct, tag=True):
    host: str


class Waiting(msgspec.Struct, tag=True):
    """A turn has begun: `timeweave.run` has called `compute`, which now waits for orders."""

    hosts: tuple[str, ...]
    turn: tuple[int, int]  # the group's generation, and the state's step
    history: int  # the job's state: see `extended`


class Failed(msgspec.Struct, tag=True):
    """`timeweave.run` has met an error, and is about to reform."""

    at_s: float
    error: str


class Ready(msgspec.Struct, tag=True):
    serial: int


class Timed(msgspec.Struct, tag=True):
    serial: int
    call_s: float
    return_s: float
    version: str = ""
    fallback: bool = False
    versions: dict[str, str] | None = None  # of each group, where there are several
    saving: tuple[int, int] = (0, 0)  # its receipts' packable bytes, and their saved ones
    error: str = ""
    unknown: bool = False  # the error is OutcomeUnknown
    cpu_s: float = 0.0


class Checked(msgspec.Struct, tag=True):
    serial: int
    checked_bytes: int
    wrong_bytes: int
    agent_peak_bytes: int = 0


Order = Prepare | Go | Check | Commit
Report = Hello | Waiting | Failed | Ready | Timed | Checked


def extended(history: int, serial: int) -> int:
    """A hash of the attempts that have counted, in their order, once this one has too."""
    return (history * 1_000_003 + serial + 1) % (2**61 - 1)
