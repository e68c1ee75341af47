"""Whom jobs are waiting for now, from the calls that agents report as open."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Container, Iterable, Mapping

from cachetools import TTLCache
from msgspec.structs import replace

from timeweave.control.state.records import Group
from timeweave.model.membership import Membership
from timeweave.remote.messages import GroupReport
from timeweave.remote.rendezvous import launch_name
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S, OpenCall, Wait, name_members

# By then every host that has called has said so, and the step has taken twice its planned time.
STUCK_S, STUCK_STEPS = HEARTBEAT_EVERY_S + 1, 2
KEPT_S = 3600.0  # the members that a host has told; a call that waits for longer asks again
MAX_RANKS, MAX_ASKED = 1 << 20, 1 << 14  # in all of those; and the groups being asked for

Reports = Mapping[str, OpenCall]  # of one step, by host


class Memberships:
    """Heartbeats list no members. A group's come from its root's report, or else from one host.

    A root reports once the group needs a schedule, which for a large one is when all have called.
    """

    def __init__(self) -> None:
        # By the same membership with no members.
        self._told: TTLCache[Membership, Membership] = TTLCache(MAX_RANKS, KEPT_S, getsizeof=_size)
        self._asked: TTLCache[Membership, None] = TTLCache(MAX_ASKED, HEARTBEAT_EVERY_S)

    def whole(self, bare: Membership, groups: Mapping[str, Group]) -> Membership:
        """`bare` itself, if its members are not known."""
        known = groups.get(GroupReport(bare, [], []).name)
        return known.membership if known else self._told.get(bare, bare)

    def ask(self, calls: Iterable[OpenCall], groups: Mapping[str, Group]) -> list[Membership]:
        """Those that this host is to send. Another host is asked if it does not."""
        unasked = (call.membership for call in calls if call.membership not in self._asked)
        unknown = [bare for bare in unasked if not self.whole(bare, groups).members]
        self._asked.update(dict.fromkeys(unknown))
        return unknown

    def take(self, memberships: Iterable[Membership]) -> None:
        for whole in memberships:
            if (bare := replace(whole, members=())) in self._asked and _size(whole) <= MAX_RANKS:
                self._told[bare] = whole


def _size(membership: Membership) -> int:
    return 1 + membership.size + len(membership.members)


def find_waits(calls: Iterable[tuple[str, OpenCall]], silent: Container[str] = ()) -> list[Wait]:
    """The longest first. A group that only waits for ranks which wait elsewhere is left out.

    Nobody knows whether the ranks of `silent` hosts have called.
    """
    launches: dict[tuple[str, str], dict[tuple[str, int, int], dict[str, OpenCall]]] = {}
    for host, call in calls:
        its = call.membership
        steps = launches.setdefault((its.job, launch_name(its.group)), defaultdict(dict))
        steps[its.group, its.generation, call.step][host] = call
    waits = [it for steps in launches.values() for it in _of_launch([*steps.values()], silent)]
    return sorted(waits, key=lambda wait: -wait.waited_s)


def _of_launch(steps: list[dict[str, OpenCall]], silent: Container[str]) -> list[Wait]:
    waiting = {rank for step in steps for call in step.values() for rank in call.ranks}
    waits = [wait for step in steps if (wait := _wait_of(step, waiting, silent))]
    causes = [wait for wait in waits if wait.waits_for != "ranks in other calls"]
    # If there is none, and no younger wait may become one, the ranks wait for each other.
    return causes or (waits if len(waits) == len(steps) else [])


def _wait_of(reports: Reports, waiting: set[int], silent: Container[str]) -> Wait | None:
    longest = max(reports.values(), key=lambda call: call.waited_s)
    due_s = STUCK_S + STUCK_STEPS * (longest.planned_s or 0)
    if longest.waited_s < due_s or not longest.membership.members:
        return None
    membership, came = longest.membership, {r for call in reports.values() for r in call.ranks}
    title = max(call.call for call in reports.values())
    wait = Wait(membership.job, name_members(membership), longest.step, title, longest.waited_s)
    wait.silent = [member.host for member in membership.members if member.host in silent]
    heard = (member for member in membership.members if member.host not in silent)
    absent = {rank: it.host for it in heard for rank in it.ranks if rank not in came}
    free = {rank: host for rank, host in absent.items() if rank not in waiting}
    if wait.silent and not free:
        wait.waits_for = "silent hosts"
    elif absent:
        wait.waits_for = "ranks" if free else "ranks in other calls"
        wait.ranks, wait.hosts = list(free or absent), [*dict.fromkeys((free or absent).values())]
    elif all(call.planned_s is None for call in reports.values()):
        wait.waits_for = "a schedule"
    else:
        wait.hosts = [host for host, call in reports.items() if not call.held]
        wait.waits_for = "data" if wait.hosts else "the commit"
    return wait
