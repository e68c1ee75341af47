"""Keeps the slices that a host's groups use, and drops the rest."""

from __future__ import annotations

from collections.abc import Callable, Collection

from timeweave.protocol.agree import limits
from timeweave.protocol.agree.versions.predecessors import Predecessors
from timeweave.protocol.calls import Roster
from timeweave.protocol.exchange.derived import verify_derived, verify_tree
from timeweave.protocol.exchange.direct import Turns, adapt, origin, published
from timeweave.protocol.exchange.tree import tree_of, tree_slice
from timeweave.protocol.exchange.trimmed import is_trimmed, trim
from timeweave.protocol.liveness.timers import Clock, Timer
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Slice, Summary, is_tree
from timeweave.protocol.suspects import avoiding

KEEP_S = 5.0  # a group's next generation often wants the same ones

User = Callable[[], None]  # called when a slice that it wants has come


def _is_wide_and_short(summary: Summary) -> bool:
    """Connecting would cost more than the call, which a job may have made only as it started."""
    is_wide = len(summary.hosts) > limits.CHEAP_PLAN_HOSTS
    return is_wide and summary.most_link_bytes <= limits.SHORT_BYTES


class Shelf:
    def __init__(self, site: Site, clock: Clock, kept: Callable[[], set[str]] = set) -> None:
        """`kept` gives versions that no group wants, but that a later one may."""
        self._site, self._kept = site, kept
        self._users: dict[str, dict[User, None]] = {}  # by published version
        self._wanted: dict[User, set[str]] = {}  # versions, and uses of direct schedules
        self._sweep = Timer(clock, self._drop_unused)
        self._now, self.predecessors = clock.now, Predecessors()
        self._held_until_s: dict[str, float] = {}  # the versions of groups that have just ended
        self._turns = Turns()

    def wants(self, version: str) -> bool:
        return version in self._users

    def want(self, user: User, names: Collection[str]) -> bool:
        """Replace all that a user wants. True if it is all here, or can be adapted from what is."""
        versions, before = published(names), self._wanted.pop(user, set())
        for version in published(before) - versions:
            del self._users[version][user]
            if not self._users[version]:
                del self._users[version]
        if before.difference(names):
            self._sweep.ensure(KEEP_S)
        if names:
            self._wanted[user] = set(names)
        else:
            self._held_until_s |= dict.fromkeys(published(before), self._now() + KEEP_S)
        for version in versions:
            self._users.setdefault(version, {})[user] = None
        absent = sorted(versions - self._site.slices.keys())
        for version in absent:
            self._site.world.fetch_slice(version)
        return not absent

    def add(self, part: Slice) -> None:
        """The fabric of its wiring must have been loaded."""
        version = part.summary.version
        users = list(self._users.get(version, ()))
        self._site.slices[version] = part
        # A direct schedule may never be used, so its connections wait until it is.
        is_direct = users and not any(version in self._wanted[user] for user in users)
        if not is_direct and not _is_wide_and_short(part.summary):
            self._site.steer.open_lanes(part)
        self._sweep.ensure(KEEP_S)
        for user in users:
            user()

    def adapt(self, roster: Roster, name: str) -> None:
        """Make sure of a slice, if it is a tree's or a use of one that is here. It is verified."""
        slices = self._site.slices
        if is_tree(name):
            fabric = self._site.fabric_with(roster.hosts)
            wiring = fabric.topology.wiring
            if name not in slices or slices[name].summary.wiring != wiring:
                part = tree_slice(
                    roster, fabric, name, avoiding(self._site.steer.slow_links(wiring))
                )
                verify_tree(part, tree_of(len(roster.hosts))[0], roster.me, fabric)
                if name in slices:  # whose fabric may be needed no more
                    self.tidy_soon()
                slices[name] = part
        elif name not in slices:
            whole = slices[origin(name)]
            if is_trimmed(name):
                part = trim(whole, roster, name)
            else:
                part = adapt(whole, roster, name, self._turns.take(roster, name))
            verify_derived(part, whole, same_timetable=is_trimmed(name))
            slices[name] = part

    def tidy_soon(self) -> None:
        self._sweep.ensure(KEEP_S)

    def _drop_unused(self) -> None:
        now_s = self._now()
        held = self._held_until_s = {v: s for v, s in self._held_until_s.items() if s > now_s}
        if held:
            self._sweep.set(max(held.values()) - now_s)
        versions = self._kept().union(self._users, held)
        self._site.sweep(versions, set().union(*self._wanted.values()))
