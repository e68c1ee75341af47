"""What the ranks are told of faults that both a member and the root can find."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence

from timeweave.model.cause import MOST_NAMED, Cause
from timeweave.protocol.agree.messages import Verdict
from timeweave.protocol.calls import Roster, abridge
from timeweave.protocol.liveness.trouble import Trouble
from timeweave.remote.rendezvous import name_ranks

MISMATCH, NO_SCHEDULE = Cause("mismatch"), Cause("no-schedule")


def verdict_of(trouble: Trouble) -> Verdict:
    return Verdict(trouble.reason, trouble.blamed, cause=trouble.cause)


def lost_hosts(verdict: Verdict) -> set[str]:
    is_loss = verdict.cause.kind in ("silent", "dead")
    return {*verdict.cause.hosts, *verdict.blamed} if is_loss else set()


def spelled_out(verdict: Verdict, roster: Roster, slow_links: Callable[[], list[str]]) -> Cause:
    """For the clients: each host's ranks, each rank's host, and the links that may be why."""
    cause, members = verdict.cause, roster.membership.members
    ranks = cause.all_ranks()
    named, ids = set(cause.hosts or verdict.blamed), set(ranks)
    culprits = [each for each in members if each.host in named or not ids.isdisjoint(each.ranks)]
    ranks = ranks or tuple(rank for each in culprits for rank in each.ranks)
    hosts = tuple(each.host for each in culprits)
    hosts += tuple(sorted(named.difference(hosts)))  # of another group, whose failure is passed on
    links = tuple(slow_links()) if cause.kind in ("slow", "silent") else ()
    return Cause(cause.kind, ranks, hosts, links[:MOST_NAMED], is_partial=bool(cause.further))


def name_slow_links(links: list[str]) -> str:
    return f"slow or cut links: {abridge(links) or 'none found'}"


def too_slow(moved_s: float, planned_s: float, cause: str = "it had no time for a pause") -> str:
    return f"too slow: after {moved_s:.0f} s of a step planned for {planned_s:.2g} s, {cause}"


def silent_and_slow(roster: Roster, hosts: Sequence[str], slowness: str) -> str:
    """The silence comes first, since hosts that are lost also slow a step."""
    names = abridge([roster.name(roster.hosts.index(host)) for host in hosts])
    return f"{names} fell silent; {slowness}"


def lost_ranks(
    roster: Roster, position: int, ids: Sequence[int], since_s: float, limit_s: float
) -> Trouble:
    """The processes of these rank ids are frozen or gone, though their agent is well."""
    member = roster.membership.members[position]
    ranks = [roster.firsts[position] + member.ranks.index(i) for i in ids]
    reason = (
        f"{name_ranks(ranks)} on host {member.host} gave no sign of life for "
        f"{roster.membership.silence_s:g} s: its process is frozen or gone"
    )
    return Trouble(since_s, limit_s, reason, cause=Cause("silent", tuple(ids)))


def late_ranks(names: str, ids: Iterable[int], step: int, timeout_s: float) -> Verdict:
    reason = f"late: {names} did not call step {step} within {timeout_s:g} s of the other ranks"
    return Verdict(reason, cause=Cause.of_ranks("late", tuple(ids)))
