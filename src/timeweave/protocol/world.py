"""All that the protocol asks of its surroundings. No method may call back before it returns."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from math import inf
from typing import NamedTuple, Protocol, TypeVar

from timeweave.model.cause import Cause
from timeweave.model.membership import Departure, Membership
from timeweave.protocol.calls import RankCall
from timeweave.pump.pump import Lane, Pump
from timeweave.remote.messages import GroupReport, LinkReport

T = TypeVar("T")


class World(Protocol):
    pump: Pump  # whose connections the world makes

    def now(self) -> float:
        """Seconds on this host's own steady clock."""

    def after(self, delay_s: float, action: Callable[[], None]) -> None: ...

    def offload(self, work: Callable[[], T], done: Callable[[T], None]) -> None:
        """Do `work`, which raises nothing, on another thread. Then call `done` on this one."""

    def datagrams(self, lanes: Sequence[Lane], data: bytes) -> None:
        """Send the same on each lane. Any may be lost, repeated or late."""

    def spare(self, lanes: Sequence[Lane], links: frozenset[int]) -> None:
        """Keep the pump's datagrams on these lanes off those links, as far as their routes show."""

    def ignores_ports(self, lane: Lane) -> bool:
        """Whether the switches hash all connections between its addresses alike."""

    def route_of(self, lane: Lane, port: int) -> tuple[int, ...] | None:
        """The links that datagrams from this source port take. Asking may begin a trace."""

    def accepts(self, lane: Lane, accepted: Callable[[], None]) -> None:
        """Call back if a connection along the lane is accepted. It is closed unused."""

    def reach(self, membership: Membership, done: Callable[[], object]) -> None:
        """Call `done` once every member can be addressed, if that can be brought about."""

    def fetch_slice(self, version: str) -> None:
        """Call `Node.slice_loaded` when the slice comes; keep trying while it is wanted."""

    def follow(self, group: int, report: GroupReport) -> None:
        """Keep passing the controllers' orders for this report to `Node.on_group_orders`.

        A report that does not wait is the group's last.
        """

    def report_links(self, report: LinkReport) -> None: ...

    def log(self, event: str, **fields: object) -> None: ...


class Saving(NamedTuple):
    """The payload that one host sent over scarce links in a step, and what packing took off it."""

    packable_bytes: int = 0
    saved_bytes: int = 0


NO_SAVING = Saving()


Gapped = tuple[bytes, bytes]  # a message's bytes before one value, and after it


class CallForm(NamedTuple):
    gapped: Gapped  # at its buffers
    unit: int  # the bytes of which those must be whole numbers


class Link(Protocol):
    """A client's messages as bytes, so that the C of `short` can read and write them."""

    descriptor: int
    is_leased: bool  # its packets go to the C first
    next_step: int

    def replay(self, packet: bytes) -> list[RankCall]:
        """The next call. If that is refused there is none, and the client leaves."""

    def note_call(self, packet: bytes) -> CallForm:
        """Its segments count as used."""

    def used_segments(self) -> Mapping[int, memoryview]: ...

    def held_form(self, version: str, fallback: bool) -> Gapped: ...

    def commit_forms(self) -> tuple[Gapped, Gapped]:
        """For `decided` and `committed`. These, like the last, have their gap at the step."""

    def saving_forms(self) -> list[Gapped]:
        """The parts of `committed` with a `Saving`, each with a gap for one of its numbers."""


class Client(Protocol):
    """A process that holds some of this host's ranks in one group. It may have a `link`."""

    name: object  # the same for all of one process's groups

    def all_called(self, step: int) -> None:
        """No rank is late for this step, which is taking a while."""

    def held(self, step: int, version: str, fallback: bool) -> bool:
        """False if the client can no longer be told."""

    def decided(self, step: int) -> bool:
        """The step has committed, but its call may not return yet. False as for `held`."""

    def last_words(self) -> str:
        """What a client that can no longer be told has done, such as "has left"."""

    def committed(self, step: int, saving: Saving) -> None: ...

    def failed(
        self,
        reason: str,
        certain: bool,
        unreachable: tuple[str, ...],
        resumable: bool = False,
        departure: Departure = Departure.NONE,
        agent_gone: bool = False,
        cause: Cause | None = None,
    ) -> None:
        """`resumable` says that an agent is restarting in good order, and nothing went wrong."""

    def beat(
        self,
        left_s: float,
        trouble: str = "",
        ready_s: float = inf,
        quiet_s: float = inf,
        cause: Cause | None = None,
    ) -> None:
        """The agent is alive. Without better news, the client may wait no longer than this.

        `ready_s` and `quiet_s` are the ages of the proofs that `agree.clocks` describes.
        """

    def silent_s(self) -> float:
        """Since its process last proved that it is alive. Asking makes it prove that anew."""
