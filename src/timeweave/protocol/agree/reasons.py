"""What the ranks are told of faults that both a member and the root can find."""

from __future__ import annotations

from collections.abc import Iterable

from timeweave.protocol.agree import limits
from timeweave.protocol.calls import Roster, abridge
from timeweave.protocol.liveness.trouble import Trouble
from timeweave.remote.rendezvous import name_ranks


def name_slow_links(links: list[str]) -> str:
    return f"slow or cut links: {abridge(links) or 'none found'}"


def too_slow(moved_s: float, planned_s: float, cause: str) -> str:
    return f"too slow: after {moved_s:.0f} s of a step planned for {planned_s:.2g} s, {cause}"


def lost_ranks(roster: Roster, position: int, ids: Iterable[int], since_s: float) -> Trouble:
    """The processes of these rank ids are frozen or gone, though their agent is well."""
    member = roster.membership.members[position]
    ranks = [roster.firsts[position] + member.ranks.index(i) for i in ids]
    reason = (
        f"{name_ranks(ranks)} on host {member.host} gave no sign of life for "
        f"{limits.SILENCE_S:.0f} s: its process is frozen or gone"
    )
    return Trouble(since_s, limits.SILENCE_S, reason)


def late_ranks(names: str, step: int, timeout_s: float) -> str:
    return f"late: {names} did not call step {step} within {timeout_s:g} s of the other ranks"
