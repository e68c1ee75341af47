"""One direction between two ranks: a two-rank subgroup whose steps are one-way all-to-alls.

So a message is planned, paced, checked and committed like any collective. A route carries its
messages in order, each as a header and then its bytes. A message's number is that of its last step.
"""

from __future__ import annotations

import math
import re
import struct
import time
from collections import deque
from collections.abc import Callable
from typing import Any, Protocol

import numpy as np

from timeweave.client.buffers.copying import copy
from timeweave.client.collectives.calls import Calls
from timeweave.client.messages.transfer import Failure, Transfer
from timeweave.client.session.channel import IDLE_MEMORY_S, RESUMING, Channel
from timeweave.client.session.pending import Pending, Receipt, joined
from timeweave.client.session.resuming import RESUME_S
from timeweave.client.subgroups.family import Family
from timeweave.errors import CollectiveError, OutcomeUnknown
from timeweave.model.cause import Cause
from timeweave.remote.rendezvous import renumber

HEADER = struct.Struct("<qq48x")  # the tag, and the length of what follows
INLINE_BYTES = 1 << 10  # travel with the header, when the length cannot be foreseen
MAX_FORESEEN_BYTES = 1 << 24  # beside more, a second step costs little
MAX_REMEMBERED_LENGTHS = 256
NEVER_S = 1e9  # a receiver may listen for as long as it likes, so routes have no arrival timeout
RESUMED_S = 2.0  # in which both ends have made their calls again
ABORTED = "aborted: "  # what follows is a rank's own words, with the whole group's ranks


class Ranks(Protocol):
    """What messages need of a `Group`: the one that they are sent in, or a route's own."""

    rank: int
    size: int
    generation: int
    ranks: tuple[int, ...]
    members: tuple[int, ...]
    hosts: tuple[str, ...]
    _channel: Channel
    _family: Family

    @property
    def start(self) -> Calls: ...
    @property
    def arrival_timeout_s(self) -> float: ...
    def empty(self, shape: int, dtype: Any) -> np.ndarray: ...
    def abort(self, reason: str) -> None: ...
    def close(self) -> None: ...
    def _abort(self, reason: str, cause: Cause | None) -> None: ...
    def _open_route(self, name: str, source: int, target: int, timeout_s: float) -> Ranks: ...


class Dispatcher(Protocol):
    """What a route needs of its group's `Pairs`."""

    group: Ranks
    failure: str | None

    def name(self, rank: int) -> str: ...
    def route_name(self, peer: int, incoming: bool) -> str: ...
    def listens_to(self, peer: int) -> bool: ...
    def act(self, route: Route, action: Callable[[], object], even_if_failed: bool) -> None: ...
    def when_unlocked(self, action: Callable[[], object]) -> None: ...
    def arrived(self, source: int, tag: int, payload: np.ndarray, receipt: Receipt) -> None: ...
    def end(self, transfer: Transfer, outcome: Receipt) -> None: ...
    def doubt(
        self, route: Route, number: int, tag: int, payload: np.ndarray, failure: Failure
    ) -> None: ...


class Forecast:
    """How many bytes travel with the next header. Both ends of a route work out the same.

    A length that has twice running followed the latest one is expected to follow it again, so the
    repeating messages of a pipeline take one step each. A wrong guess costs a step or some padding.
    """

    def __init__(self) -> None:
        self.expected_bytes = INLINE_BYTES
        self._latest = -1
        self._followers: dict[int, tuple[int, bool]] = {}  # the length, and whether it repeated

    def note(self, length: int) -> None:
        followers = self._followers
        if len(followers) > MAX_REMEMBERED_LENGTHS:
            followers.clear()
        followers[self._latest] = length, followers.get(self._latest, (-1,))[0] == length
        self._latest = length
        follower, repeated = followers.get(length, (0, False))
        trusted = repeated and follower <= MAX_FORESEEN_BYTES
        self.expected_bytes = follower if trusted else INLINE_BYTES


class Frames:
    """A route's shared memory. A receiver that only listens never ties up a long message's."""

    def __init__(self) -> None:
        self._kept: dict[bool, tuple[np.ndarray, float]] = {}  # with when it was last needed

    def take(self, length: int, empty: Callable[[int, type], np.ndarray]) -> np.ndarray:
        is_long = length > HEADER.size + MAX_FORESEEN_BYTES
        frame, needed_s = self._kept.get(is_long) or (np.empty(0, np.uint8), 0.0)
        if length > len(frame):  # pages that are never touched cost nothing
            frame = empty(1 << (length - 1).bit_length(), np.uint8)
        self._kept[is_long] = frame, time.monotonic() if 4 * length > len(frame) else needed_s
        return frame

    def release(self, idle_s: float) -> None:
        """One that a step is using goes when that has ended."""
        since_s = time.monotonic() - idle_s
        self._kept = {key: kept for key, kept in self._kept.items() if kept[1] > since_s}


class Route:
    """One end of a route. It moves one message at a time, and only inside `Pairs.act`."""

    def __init__(self, pairs: Dispatcher, peer: int, incoming: bool) -> None:
        self.peer, self.incoming = peer, incoming
        self.queue: deque[Transfer] = deque()  # the sends
        self.busy = False  # with a message
        self.stepping = False
        self.failure: Failure | None = None
        self._moved_s = 0.0  # when a step was last seen to run, or ended
        self._resuming_s = math.inf  # since when it has been seen to wait for an agent's restart
        self._pairs = pairs
        self._forecast, self._frames = Forecast(), Frames()
        self._receipts: list[Receipt] = []
        ends = (peer, pairs.group.rank) if incoming else (pairs.group.rank, peer)
        self.group = pairs.group._open_route(pairs.route_name(peer, incoming), *ends, NEVER_S)
        self.ends = sorted(ends)
        self.group.start.label = "send"

    @property
    def committed(self) -> int:
        """The last step that this end saw commit."""
        return self.group._channel.ledger.committed

    @property
    def may_be_ahead(self) -> bool:
        """Whether its last message may have returned on a resumption that the other end missed."""
        return 0 <= self.committed == self.group._channel.seat.membership.committed_step

    @property
    def fault(self) -> str | None:
        """Why its channel has ended, unless that is only since the other end has gone."""
        channel = self.group._channel
        is_fault = channel.failure and not channel.departure
        return renumber(channel.failure or "", self.ends) if is_fault else None

    def is_late(self, since_s: float, timeout_s: float) -> bool:
        """Whether the other end is, for a wait that began then."""
        channel, now_s = self.group._channel, time.monotonic()
        if channel.all_have_called:
            self._moved_s = now_s
        self._resuming_s = min(self._resuming_s, now_s) if channel.phase is RESUMING else math.inf
        if now_s <= (due_s := max(since_s, self._moved_s) + timeout_s):
            return False
        if channel.phase is RESUMING:  # which goes on for so long only if that end is alive
            return now_s > self._resuming_s + RESUME_S + RESUMED_S
        return channel.would_know_of_a_call(due_s)

    def advance(self) -> None:
        """Begin the next message, if one is due."""
        wanted = self._pairs.listens_to(self.peer) if self.incoming else self.queue
        if self.busy or self.failure or self._pairs.failure or not wanted:
            return
        self.busy, self._receipts = True, []
        head = HEADER.size + self._forecast.expected_bytes
        if self.incoming:
            frame = self._frames.take(head, self.group.empty)
        else:
            array = self.queue[0].array
            frame = self._frames.take(max(head, HEADER.size + array.nbytes), self.group.empty)
            HEADER.pack_into(frame.data, 0, self.queue[0].tag, array.nbytes)
            copy([(like(array, frame[HEADER.size :]), array)])
        self._move(frame, 0, head)

    def fail(self, error: CollectiveError) -> Failure:
        """Its reason has the ranks numbered as in the whole group."""
        own_words, mark, quoted = without_reform(str(error)).partition(ABORTED)
        own_words = renumber(own_words, self.ends) or f"{self._pairs.name(self.peer)} "
        channel = self.group._channel
        fields = channel.unreachable, channel.departure, channel.ledger.cause
        self.failure = Failure(own_words + mark + quoted, *fields)
        return self.failure

    def begin_end(self, failure: Failure) -> None:
        self.group._channel.begin_abort(ABORTED + failure.reason, *failure[1:])

    def end(self, failure: Failure) -> None:
        self.group._channel.abort(ABORTED + failure.reason, *failure[1:])
        self.group.close()

    def release_memory(self, idle_s: float = IDLE_MEMORY_S) -> None:
        self._frames.release(idle_s)

    def _move(self, frame: np.ndarray, start: int, stop: int) -> None:
        part, nothing = frame[start:stop], np.empty(0, np.uint8)
        counts = [0, stop - start] if self.group.rank == 0 else [stop - start, 0]
        if self.incoming:
            pending = self.group.start.all_to_all(part, nothing, counts, [0, 0])
        else:
            pending = self.group.start.all_to_all(nothing, part, [0, 0], counts)
        self.stepping = True
        self._pairs.when_unlocked(lambda: pending.add_done_callback(moved))

        def moved(pending: Pending) -> None:
            self._pairs.act(self, lambda: self._moved(pending, frame, stop), even_if_failed=True)

    def _moved(self, pending: Pending, frame: np.ndarray, reach: int) -> None:
        self.stepping, self._moved_s = False, time.monotonic()
        tag, length = HEADER.unpack_from(frame.data)
        end = HEADER.size + length
        if error := pending.error:
            pending.has_raised = True  # to the route: it is no call of the program's
            if isinstance(error, OutcomeUnknown) and end <= reach:
                payload = frame[HEADER.size : end]
                self._pairs.doubt(self, int(pending.step), tag, payload, self.fail(error))
            raise error
        self._receipts.append(receipt := pending.wait())
        if end > reach:
            if self.incoming and (whole := self._frames.take(end, self.group.empty)) is not frame:
                whole[:reach], frame = frame[:reach], whole
            self.group._channel.go_on()
            self._move(frame, reach, end)
            return
        self.busy = False
        self._forecast.note(length)
        receipt = joined(self._receipts, receipt.step)
        if self.incoming:
            self._pairs.arrived(self.peer, tag, frame[HEADER.size : end], receipt)
        else:
            self._pairs.end(self.queue.popleft(), receipt)
        self.advance()


def without_reform(text: str) -> str:
    """An error's text, for a call that `reform()` cannot settle."""
    return re.sub(r"; the result is here, .*| until reform\(\)", "", text)


def like(array: np.ndarray, raw: np.ndarray) -> np.ndarray:
    return np.ndarray(array.shape, array.dtype, raw.data)
