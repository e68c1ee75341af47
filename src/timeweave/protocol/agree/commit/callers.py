"""The client processes that hold one host's ranks in a group, and the calls that they queue."""

from __future__ import annotations

import weakref
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from timeweave.errors import InputError
from timeweave.protocol.agree.limits import TIMEOUT_S
from timeweave.protocol.agree.messages import Verdict
from timeweave.protocol.calls import HostCall, RankCall, Roster
from timeweave.protocol.world import Client, Saving
from timeweave.remote.rendezvous import name_ranks

MAX_QUEUED_CALLS = 1024
MAX_JOINED = 256


class Timeouts(NamedTuple):
    arrival_s: float  # for a rank that is alive to make a call
    call_s: float = TIMEOUT_S  # for the call to end, once all have made it


def tell(client: Client, verdict: Verdict, certain: bool) -> None:
    kind = verdict.resumable, verdict.departure, verdict.agent_gone, verdict.cause
    client.failed(verdict.reason, certain, verdict.blamed, *kind)


class Callers:
    def __init__(self, roster: Roster) -> None:
        self._roster, self._host = roster, roster.hosts[roster.me]
        self._ids, self._own = roster.membership.members[roster.me].ranks, roster.ranks(roster.me)
        self.ranks: dict[Client, list[int]] = {}
        self._queues: dict[Client, deque[list[RankCall]]] = {}
        self._alone: deque[list[RankCall]] | None = None  # of a client that holds all the ranks
        self._timeouts: dict[Client, Timeouts] = {}
        self.arrival_timeout_s, self.timeout_s = 0.0, TIMEOUT_S  # the longest, and the shortest
        self.can_reform = False  # whether any of them may ever ask for that
        self.open_count = 0  # clients with a call queued
        self.last_rank = 0  # the rank id of the one that called last
        # By the identities of its ranks' calls. An entry goes with the first of them.
        self._joined: dict[tuple[int, ...], tuple[HostCall, object]] = {}

    def attach(
        self, client: Client, launch_ids: tuple[int, ...], timeouts: Timeouts, can_reform: bool
    ) -> None:
        taken = {rank for ranks in self.ranks.values() for rank in ranks}
        free = {i: rank for i, rank in zip(self._ids, self._own, strict=True) if rank not in taken}
        if len(free.keys() & launch_ids) != len(launch_ids) or client in self.ranks:
            raise InputError(f"ranks {launch_ids} are not free ranks of host {self._host}")
        self.ranks[client], self._queues[client] = [free[i] for i in launch_ids], deque()
        self.set_timeouts(client, timeouts)
        self.can_reform |= can_reform
        if launch_ids == self._ids:
            self._alone = self._queues[client]

    def set_timeouts(self, client: Client, timeouts: Timeouts) -> None:
        if client in self.ranks:
            self._timeouts[client] = timeouts
            self.arrival_timeout_s = max(each.arrival_s for each in self._timeouts.values())
            self.timeout_s = min(each.call_s for each in self._timeouts.values())

    def queue(self, client: Client, calls: list[RankCall], first_step: int) -> str:
        """Returns what the client did wrong, if its call is refused."""
        queue, ranks = self._queues[client], self.ranks[client]
        if len(calls) != len(ranks) or calls[0].step != first_step + len(queue):
            return f"called step {calls[0].step} out of turn"
        if len(queue) >= MAX_QUEUED_CALLS:
            return f"has more than {MAX_QUEUED_CALLS} calls in flight"
        if not queue:
            self.open_count += 1
            self.last_rank = self._ids[ranks[0] - self._own.start]
        queue.append(calls)
        return ""

    @property
    def waiting(self) -> list[Client]:
        return [client for client, queue in self._queues.items() if queue]

    def complete_call(self, place: int) -> list[RankCall]:
        """The calls at this place in the queues, in rank order. Empty until all have been made."""
        if self.open_count < len(self._queues):
            return []
        if self._alone:
            return self._alone[place] if len(self._alone) > place else []
        calls = self._calls_at(place)
        return [calls[rank] for rank in self._own] if len(calls) == len(self._own) else []

    def first_packets(self) -> dict[Client, bytes]:
        return {client: queue[0][0].packet for client, queue in self._queues.items()}

    def join(self, calls: list[RankCall]) -> HostCall:
        """Raises InputError. A client that repeats a call gives the same objects again."""
        key, joined = tuple(map(id, calls)), self._joined
        if known := joined.get(key):
            return known[0]
        call = HostCall(self._roster, calls)
        if call.counts is None:
            if len(joined) >= MAX_JOINED:
                joined.clear()
            joined[key] = call, [weakref.ref(c, lambda _: joined.pop(key, None)) for c in calls]
        return call

    def _calls_at(self, place: int) -> dict[int, RankCall]:
        return {
            rank: call
            for client, queue in self._queues.items()
            if len(queue) > place
            for rank, call in zip(self.ranks[client], queue[place], strict=True)
        }

    def commit(self, step: int, saving: Saving) -> None:
        for client, queue in self._queues.items():
            client.committed(step, saving)
            queue.popleft()
            self.open_count -= not queue

    def fail(self, verdict: Verdict, certain: bool) -> None:
        clients, self.ranks, self._queues, self._timeouts = self.ranks, {}, {}, {}
        self.open_count, self._alone = 0, None
        self._joined.clear()
        for client in clients:
            tell(client, verdict, certain)

    def name(self, client: Client) -> str:
        return f"{name_ranks(self.ranks[client])} on host {self._host}"

    def ids(self, client: Client) -> tuple[int, ...]:
        return tuple(self._ids[rank - self._own.start] for rank in self.ranks[client])

    def absent_ids(self) -> tuple[int, ...]:
        """Empty if no rank has called."""
        called, ranks = self._calls_at(0), zip(self._ids, self._own, strict=True)
        return tuple(i for i, rank in ranks if called and rank not in called)

    def name_absent(self, busy_in: Callable[[Client], str]) -> str:
        if not (absent := set(self._own) - self._calls_at(0).keys()):
            return ""
        groups = (busy_in(client) for client, queue in self._queues.items() if not queue)
        elsewhere = next(filter(None, groups), "")
        waiting = f" (waiting in group {elsewhere})" if elsewhere else ""
        return f"{name_ranks(absent)} on host {self._host}{waiting}"
