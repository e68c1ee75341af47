"""The calls that a host's ranks have been waiting in, for the controllers to see who holds them."""

from __future__ import annotations

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from timeweave.model.membership import Membership
from timeweave.protocol.agree.commit.member import State
from timeweave.protocol.agree.group import Group
from timeweave.remote.telemetry import OpenCall

WAITED_S = 1.0  # at least
MAX_CALLS = 64


def open_calls(groups: Iterable[Group], now: float) -> list[OpenCall]:
    waits = [(now - s, group) for group in groups if (s := group.member.lookout.called_s)]
    waits = sorted((wait for wait in waits if wait[0] > WAITED_S), key=lambda wait: -wait[0])
    return [_describe(group, waited_s) for waited_s, group in waits[:MAX_CALLS]]


def with_members(groups: Iterable[Group], unknown: Collection[Membership]) -> list[Membership]:
    """The whole of the memberships that the controllers have asked for."""
    own = (group.context.roster.membership for group in groups)
    return [membership for membership in own if replace(membership, members=()) in unknown]


def _describe(group: Group, waited_s: float) -> OpenCall:
    member, membership = group.member, group.context.roster.membership
    record = member.history[-1] if member.state is not State.WAITING else None
    return OpenCall(
        replace(membership, members=()),
        member.number,
        record.title if record else "",
        waited_s,
        list(member.attendance.called_s),
        planned_s=float(member.step.planned_s) if member.step else None,
        held=member.state in (State.HELD, State.CONFIRMED),
    )
