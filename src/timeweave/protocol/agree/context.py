"""What the parts of one group share on one host, and the one way in which they are run."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from functools import cached_property, partial
from typing import Any, NamedTuple

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.votes import witness_count
from timeweave.protocol.agree.deadline.carried import Carried
from timeweave.protocol.agree.messages import Summons
from timeweave.protocol.agree.versions.slice_cache import Shelf
from timeweave.protocol.calls import Roster
from timeweave.protocol.fabric import Fabric, Way
from timeweave.protocol.liveness.peers import Peers
from timeweave.protocol.liveness.processes import Processes, launch_of, parent_generation
from timeweave.protocol.liveness.tempo import Tempo
from timeweave.protocol.liveness.timers import Clock, Timer
from timeweave.protocol.site import Site
from timeweave.remote.rendezvous import family_of


class Services(NamedTuple):
    """What all of a host's groups share."""

    site: Site
    clock: Clock
    peers: Peers
    processes: Processes
    shelf: Shelf


class Context:
    """No action of a group interrupts another, and an exception in one ends only this group."""

    def __init__(
        self, services: Services, roster: Roster, on_error: Callable[[Exception], None]
    ) -> None:
        self.site, self.clock, self.peers, self.processes, self.shelf = services
        self.roster, self.launch, self.now = roster, launch_of(roster.membership), self.clock.now
        self.family = family_of(roster.membership.group)
        self.generation = parent_generation(roster.membership)
        self.formed_s = self.now()
        self.silence_s = roster.membership.silence_s
        self.tempo = Tempo.of(self.silence_s)
        self.watch_s = min(limits.WATCH_S, self.tempo.ping_wait_s)
        self.processes.hasten(self.tempo)
        # From which a silence may count.
        self.earliest_s = self.formed_s - limits.INHERITED_S * self.silence_s / limits.SILENCE_S
        self.carried = Carried()
        self.survivors = roster.hosts
        self.witnesses = witness_count(roster)
        # How long an answer may take, beyond two round trips, before its question is repeated.
        self.patience_s = limits.PATIENCE_S + limits.HOST_COST_S * len(roster.hosts)
        self.closed = False
        self.take_back: Callable[[], None] | None = None  # while the group is leased to the C
        self.on_idle: Callable[[], None] | None = None  # may lease it, after any action
        self._on_error = on_error
        self._timers: list[Timer] = []
        self._running = False
        self._queue: deque[tuple[Callable[..., object], tuple[Any, ...]]] = deque()

    def run(self, action: Callable[..., object], *arguments: Any) -> None:
        """Now, or as soon as the action that is running has returned."""
        if self.take_back:
            self.settle()
        if self.closed:
            return
        if self._running:
            self._queue.append((action, arguments))
            return
        self._run_all(action, arguments)
        if self.on_idle:
            self._run_all(self.on_idle, ())

    def settle(self) -> None:
        """End any lease, so that the group's state in Python is the true one."""
        if take_back := self.take_back:
            self.take_back = None
            self._run_all(take_back, ())

    def _run_all(self, action: Callable[..., object], arguments: tuple[Any, ...]) -> None:
        queue, self._running = self._queue, True
        try:
            action(*arguments)
            while queue:
                action, arguments = queue.popleft()
                action(*arguments)
        except Exception as error:
            self._on_error(error)
        finally:
            self._running = False

    def timer(self, action: Callable[[], None], is_bare: bool = False) -> Timer:
        """A bare one's action is not `run`, so it ends no lease."""
        self._timers.append(Timer(self.clock, action if is_bare else partial(self.run, action)))
        return self._timers[-1]

    @property
    def fabric(self) -> Fabric:
        """The newest that has all of its hosts."""
        return self.site.fabric_with(self.roster.hosts)

    @property
    def may_copy(self) -> bool:
        """Whether a dead link would take a share of all ways, and copies by others are cheap."""
        return len(self.roster.hosts) <= limits.COPYING_HOSTS and not self.fabric.knows_routes

    def summons(self, position: int, way_back: Way) -> Summons:
        ranks = self.roster.membership.members[position].ranks
        about = self.launch, ranks, way_back, self.now(), self.family, self.generation
        return Summons(self.roster.id, position, *about)

    @cached_property
    def round_trip_s(self) -> float:
        """The usual longest from the root, about the same in every member's reckoning."""
        site, fabric, hosts = self.site, self.fabric, self.roster.hosts
        far = {hosts[len(hosts) // 2], hosts[-1]}
        paths = (site.path(fabric, hosts[0], host, {}, 0) or () for host in far)
        return max(fabric.describe(path).round_trip_s for path in paths)

    def close(self) -> None:
        self.closed, self.on_idle = True, None
        self.processes.relax(self.tempo)
        self._queue.clear()
        for timer in self._timers:
            timer.close()
        del self._on_error
