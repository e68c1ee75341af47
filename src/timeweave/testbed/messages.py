"""What callers and a testbed's supervisor say to each other: JSON lines on a Unix socket."""

from __future__ import annotations

import os
import re
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

import msgspec

from timeweave.errors import InputError, TimeweaveError
from timeweave.model.faults import Fault
from timeweave.testbed.linux import CannotShape

SOCKET = "testbed.sock"
SUPERVISOR = "the supervisor"

T = TypeVar("T")


class Settings(msgspec.Struct):
    """The supervisor's first input."""

    topology: msgspec.Raw
    controllers: int  # with none, no agents run either
    slowdown: float
    shaped: bool
    weighted_ecmp: bool
    workers: int | None
    queue_bytes: int  # of each link that leaves a switch
    silent_switches: bool
    quirks: list[str]
    mtus: dict[str, int]  # by node, for each of its cables
    told: msgspec.Raw  # the topology that the controllers start with
    tls: bool = False


class Description(msgspec.Struct):
    settings: Settings  # with the present topology
    pid: int
    address_base: str | None
    addresses: dict[str, str]  # each host's plain one
    switch_addresses: dict[str, str]  # the switch behind each address that answers probes
    rates: list[float]
    pids: dict[str, int]  # of the agents and controllers that are running
    crashed: list[str]  # those that ended without being told to
    restarting: list[str]  # hosts whose agent has been asked to stop, and will be replaced
    unharmed_controllers: list[int]  # those that no fault in force names


class Site(msgspec.Struct):
    """Where a host's ranks run."""

    namespace: str | None  # the path of its network namespace; None when unshaped
    management_address: str


class Placement(msgspec.Struct):
    sites: dict[str, Site]
    free_port: int
    user_namespace: str


class Describe(msgspec.Struct, tag=True):
    pass


class Count(msgspec.Struct, tag=True):
    pass


class Inject(msgspec.Struct, tag=True):
    faults: list[tuple[Fault, list[int]]]  # each with the controllers that hold its roles


class Undo(msgspec.Struct, tag=True):
    faults: list[int] | None  # None for all


class Rewire(msgspec.Struct, tag=True):
    topology: msgspec.Raw


class StartAgents(msgspec.Struct, tag=True):
    pass


class CopyDisks(msgspec.Struct, tag=True):
    pass


class WeighEcmp(msgspec.Struct, tag=True):
    weighted: bool


class Down(msgspec.Struct, tag=True):
    pass


class OpenLaunch(msgspec.Struct, tag=True):
    """Answered by a Placement, and later by the name of each host that comes back from a kill.

    When the connection ends, the ranks that it still lists are killed.
    """


class Rank(msgspec.Struct, tag=True):
    """A launch has started this process, or seen it end. It has no answer."""

    host: str
    pid: int
    running: bool


Request = (
    Describe
    | Count
    | Inject
    | Undo
    | Rewire
    | StartAgents
    | CopyDisks
    | WeighEcmp
    | Down
    | OpenLaunch
    | Rank
)


class _Answer(msgspec.Struct):
    result: msgspec.Raw = msgspec.field(default_factory=msgspec.Raw)
    error: tuple[str, str] | None = None  # its class and its message


class Gone(TimeweaveError):
    """The testbed is not running."""


class Channel:
    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection
        self._unread = bytearray()

    def send(self, message: object) -> None:
        try:
            self.connection.sendall(msgspec.json.encode(message) + b"\n")
        except OSError as error:
            raise Gone("the testbed has stopped") from error

    def answer(self, result: object) -> None:
        if isinstance(result, Exception):
            self.send({"error": (type(result).__name__, str(result))})
        else:
            self.send({"result": result})

    def fill(self) -> None:
        """Blocks until something arrives."""
        try:
            data = self.connection.recv(1 << 20)
        except ConnectionError:
            data = b""
        if not data:
            raise Gone("the testbed has stopped")
        self._unread += data

    @property
    def has_line(self) -> bool:
        return b"\n" in self._unread

    def read(self, into: Any) -> Any:
        while not self.has_line:
            self.fill()
        line, _, self._unread = self._unread.partition(b"\n")
        return msgspec.json.decode(bytes(line), type=into)

    def result(self, into: type[T]) -> T:
        """The next answer. Raises the error that it holds instead, if any."""
        answer: _Answer = self.read(_Answer)
        if answer.error:
            kinds = {kind.__name__: kind for kind in (InputError, CannotShape)}
            raise kinds.get(answer.error[0], TimeweaveError)(answer.error[1])
        return msgspec.json.decode(answer.result, type=into)


@contextmanager
def socket_name(folder: Path) -> Iterator[str]:
    """The supervisor's socket, by a name that fits the kernel's 108 bytes at any depth."""
    fd = os.open(folder, os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{fd}/{SOCKET}"
    finally:
        os.close(fd)


def connect(folder: Path) -> Channel:
    connection = socket.socket(socket.AF_UNIX)
    try:
        with socket_name(folder) as name:
            connection.connect(name)
    except (FileNotFoundError, ConnectionRefusedError):
        connection.close()
        raise Gone(f"no testbed is running in {folder}; `timeweave up` starts one") from None
    return Channel(connection)


def controller_name(index: int) -> str:
    return f"controller {index}"


def is_host(node: str) -> bool:
    return node != SUPERVISOR and not re.fullmatch(r"controller \d", node)


def log_file(folder: Path, node: str) -> Path:
    """Where the output of an agent, a controller or the supervisor goes."""
    if not is_host(node):
        return folder / "logs" / f"{node.removeprefix('the ').replace(' ', '-')}.log"
    return folder / "logs" / f"agent-{quote(node, safe='')[:200]}.log"
