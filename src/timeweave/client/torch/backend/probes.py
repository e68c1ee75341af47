"""How a call that is still queued hears of faults. Agents look for them only in calls that run."""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from timeweave.agent.ipc import MAX_TIMEOUT_S
from timeweave.client.group import Group
from timeweave.client.messages.transfer import Transfer
from timeweave.client.session.bell import Bell
from timeweave.client.torch.backend.collectives import subgroup_apart
from timeweave.errors import CollectiveError
from timeweave.remote.rendezvous import renumber

PATIENCE_S = 2.0  # most queues are shorter, and the rest of the 30 s are enough to find a fault
PROBE_TAG, PROBE_S = 1 << 62, 5.0  # PyTorch's own tags have 32 bits


class Lookouts:
    """A group's. The calls that are queued for the same ranks share one."""

    def __init__(self, group: Group) -> None:
        self._group, self._lock = group, threading.Lock()
        self._posted: dict[tuple[int, ...], _Lookout] = {}

    @contextlib.contextmanager
    def on(self, places: Sequence[int]) -> Iterator[Callable[[], CollectiveError | None]]:
        """Gives a function that says which of these ranks is lost, if it is called now and then."""
        key, due_s = tuple(sorted(set(places))), time.monotonic() + PATIENCE_S
        lookout: _Lookout | None = None

        def lost() -> CollectiveError | None:
            nonlocal lookout
            if not lookout and len(key) > 1 and time.monotonic() > due_s:
                with self._lock:
                    lookout = self._posted.get(key) or _Lookout(self._group, key)
                    self._posted[key] = lookout
                    lookout.users += 1
            return lookout.failure if lookout else None

        try:
            yield lost
        finally:
            if lookout:
                with self._lock:
                    lookout.users -= 1
                    if not lookout.users:
                        self._posted.pop(key).close()


class _Lookout:
    """It waits for these ranks in a barrier that they never come to, in a subgroup of its own.

    That fails if one of them dies, freezes or is cut off.
    """

    def __init__(self, group: Group, places: Sequence[int]) -> None:
        self._group, self._places = group, places
        self.users = 0
        self.failure: CollectiveError | None = None
        self._bell, self._closed = Bell(), False
        threading.Thread(target=self._watch, name="timeweave-lookout", daemon=True).start()

    def close(self) -> None:
        self._closed = True
        self._bell.ring()

    def _watch(self) -> None:
        with contextlib.suppress(CollectiveError):  # the group itself hears of its agent's end
            own = subgroup_apart(
                self._group, self._places, f"lookout {self._group.rank}", MAX_TIMEOUT_S
            )
            assert own
            with own:
                barrier = own.start.barrier()
                barrier.add_done_callback(lambda _: self._bell.ring())
                self._bell.until(lambda: self._closed or barrier.done())
                if barrier.error:
                    text = renumber(str(barrier.error), self._places)
                    self.failure = CollectiveError(text).with_fields(own._pairs.cause)
                own.abort("its call is no longer queued")


class SendProbe:
    """Says why a send cannot succeed, if so.

    The group tells only of the first rank to leave it. From then on, empty messages go ahead of the
    send, for no receive, and fail as it would.
    """

    def __init__(self, group: Group, place: int) -> None:
        self._group, self._place = group, place
        self._latest: Transfer | None = None

    def __call__(self) -> CollectiveError | None:
        if not self._group.failure:
            return None
        if (latest := self._latest) and (
            not latest.outcome or latest.error or time.monotonic() < latest.started_s + PROBE_S
        ):
            return latest.error
        self._latest = self._group.isend(np.empty(0, np.uint8), self._place, PROBE_TAG)
        return None
