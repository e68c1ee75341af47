"""Finds ranks that are blocked in each other's groups, as after calls in opposite orders.

A rank is *stuck* if it has long waited for a call, and has no other thread, future or signal's
handler that could make one. It then puts in the store how many calls it has made in each group. A
rank that is stuck in a group's nth call needs each member that has made fewer. A ring of such needs
can never open, however old its entries are: each of its ranks had to return before the one behind
it could. A member with no count may have destroyed the group, so nobody is taken to need it. A
message's route counts as a group, and its steps as the calls.
"""

from __future__ import annotations

import contextlib
import math
import socket
import threading
import time
from collections.abc import Callable
from functools import cache

import msgspec
import torch.distributed as dist

from timeweave.client.hazards import own_calls
from timeweave.client.stuck import HARMLESS, MOST_MEMBERS, OWN, STUCK_S, has_handler, module_of
from timeweave.client.torch.exiting import Watcher
from timeweave.client.torch.order import open_calls
from timeweave.client.torch.runner import Runner
from timeweave.client.torch.work import FUTURE_THREAD, Work
from timeweave.client.transfer import Transfer
from timeweave.remote.rendezvous import family_of

LOOK_S = 1.0


class Stuck(msgspec.Struct):
    group: str
    number: int  # of the call
    members: list[int]  # global ranks
    counts: dict[str, int]

    def count_in(self, group: str) -> float:
        return self.counts.get(group, self.counts.get(family_of(group), math.inf))


def ring_through(own: int, entry_of: Callable[[int], Stuck | None]) -> list[int]:
    """Empty if there is none."""
    paths, seen = [[own]], {own}
    for path in paths:
        stuck = entry_of(path[-1])
        assert stuck
        for rank in stuck.members:
            if (it := entry_of(rank)) and it.count_in(stuck.group) < stuck.number:
                if rank == own:
                    return path
                paths += [] if rank in seen else [[*path, rank]]
                seen.add(rank)
    return []


class Deadlocks:
    """One launch's, in one process. It has its own thread, since the store's host may be frozen."""

    def __init__(self, world: Runner, store: dist.Store) -> None:
        self._kin, self._own = world.kin, world.global_ranks[world.rank]
        self._store: dist.Store | None = dist.PrefixStore("stuck", store)
        world.at_end.append(self._let_go)
        self._thread = Watcher(self._watch, "timeweave-deadlocks")
        self._thread.start()

    def _watch(self) -> None:
        looked_s = None
        while self._kin:
            self._thread.pause(LOOK_S)
            for runner in filter(self._may_be_in_ring, list(self._kin)):
                since_s = _blocked_s(runner)
                if since_s and looked_s != since_s < time.monotonic() - STUCK_S and _is_alone():
                    looked_s = since_s
                    with contextlib.suppress(dist.DistError):
                        self._look(runner, since_s)

    def _may_be_in_ring(self, runner: Runner) -> bool:
        return len(self._kin) > 1 or (runner.log.messages > 0 and runner.group.size <= MOST_MEMBERS)

    def _counts(self) -> dict[str, int]:
        """Routes are left out while a message has yet to reach its own."""
        kin = list(self._kin)
        counts = {_name(each): each.log.collectives for each in kin}
        is_queued = any(work.doom and not work.parts for work in open_calls().values())
        if not (is_queued or any(each.group._pairs.is_busy for each in kin)):
            for each in kin:
                counts |= each.group._pairs.last_calls()
        return counts

    def _let_go(self) -> None:
        """A store that outlived its groups would take in the next launch's ranks, then end."""
        self._store = None

    def _look(self, runner: Runner, since_s: float) -> None:
        """No variable holds the store during a pause."""
        entry = _entry(runner, self._counts())
        if not entry or _blocked_s(runner) != since_s or _has_ended(self._store):
            return
        self._note(entry.group, msgspec.json.encode(entry), 1)
        has_read = False
        while _blocked_s(runner) == since_s:
            has_read = has_read or self._read(runner, entry.group)
            self._thread.pause(LOOK_S)
        self._note(entry.group, b"", -1)  # a later group may get the same name

    def _note(self, name: str, text: bytes, change: int) -> None:
        if store := self._store:
            store.set(str(self._own), text)
            for key in (name, "any")[::change]:
                store.add(key, change)

    def _read(self, runner: Runner, name: str) -> bool:
        """That is slow, and needless while all wait in one group, as for a checkpoint."""
        if not (store := self._store) or store.add("any", 0) <= store.add(name, 0):
            return False

        @cache
        def entry_of(rank: int) -> Stuck | None:
            is_there = store.check([key := str(rank)])
            text = store.get(key) if is_there else None
            return msgspec.json.decode(text, type=Stuck) if text else None

        _break(runner, ring_through(self._own, entry_of))
        return True


def _has_ended(store: dist.Store | None) -> bool:
    """As with rank 0's process. PyTorch prints a backtrace for each request that fails."""
    while isinstance(store, dist.PrefixStore):
        store = store.underlying_store
    if isinstance(store, dist.TCPStore):
        try:
            socket.create_connection((store.host, store.port), LOOK_S).close()
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)
    return False


def _blocked_s(runner: Runner) -> float | None:
    return blocked[1] if (blocked := runner.blocked) else None


def _entry(runner: Runner, counts: dict[str, int]) -> Stuck | None:
    work: Work | None = blocked[0] if (blocked := runner.blocked) else None
    if work and work.entry and not work.doom:
        return Stuck(_name(runner), work.entry.sequence[0], runner.global_ranks, counts)
    if work and work.parts and isinstance(transfer := work.parts[-1].pending, Transfer):
        group = runner.group
        match group._pairs.awaited_by(transfer):
            case [route] if (calls := route.ledger.open.copy()) and not route.all_have_called:
                peers = set(map(group.members.index, route.seat.members)) - {group.rank}
                names = [runner._names[each] for each in peers]
                return Stuck(route.seat.first.group, calls[0].first_step, names, counts)
    return None


def _break(runner: Runner, ring: list[int]) -> None:
    if ring:
        runner.group.abort(
            f"the global ranks {sorted(ring)} wait for each other: their blocking calls are "
            "in opposite orders"
        )


def _name(runner: Runner) -> str:
    return runner.group._request.group


def _is_alone() -> bool:
    """Whether nothing but the program's main thread could make a call."""
    has_future = any(work.has_future for work in open_calls().values())
    if has_future or own_calls().running_callbacks or has_handler():
        return False
    return all(it is threading.main_thread() or _is_harmless(it) for it in threading.enumerate())


def _is_harmless(thread: threading.Thread) -> bool:
    """A future's thread runs the program's callbacks."""
    return thread.name != FUTURE_THREAD and module_of(thread).startswith((OWN, *HARMLESS))
