"""What the ranks are told of faults that both a member and the root can find."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from math import ceil

from timeweave.model.cause import MOST_NAMED, Cause
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Verdict
from timeweave.protocol.calls import Roster, abridge
from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.peers import Peer
from timeweave.protocol.liveness.trouble import SILENT, SLOW, Trouble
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


def is_surely_silent(now: float, peer: Peer, arrived_s: float) -> bool:
    """As a call runs out of time. `arrived_s` is when anything last came from it, however old."""
    if peer.last_queued_s > limits.QUEUED_S:  # a full queue can drop all that it sends for long
        return now > arrived_s + timing.TOO_OLD_S
    silence_s = limits.BLAMED_SILENCE_S + 2 * peer.gap_s + peer.round_trip_s
    return now > arrived_s + min(silence_s, limits.SURE_SILENCE_S)


def at_the_deadline(
    now: float, roster: Roster, loss: Trouble | None, deafness: Trouble | None, slowness: str
) -> Verdict:
    """A silence comes first, since hosts that are lost also slow a step."""
    if loss:
        is_host = loss.blamed and loss.cause == SILENT
        names = abridge([roster.name(roster.hosts.index(host)) for host in loss.blamed])
        is_short = is_host and now < loss.since_s + roster.membership.silence_s
        silence = f"{names} fell silent" if is_short else loss.reason
        return Verdict(f"{silence}; {slowness}", loss.blamed, cause=loss.cause)
    if deafness and now > deafness.since_s + limits.BLAMED_DEAFNESS_S:
        return verdict_of(deafness)
    return Verdict(slowness, cause=SLOW)


def so_far(since_s: float, now: float, limit_s: float) -> str:
    """How long a trouble has lasted. A call may run out of time before it has lasted its limit."""
    return f"{min(ceil(now - since_s), limit_s):g} s"


def lost_ranks(
    roster: Roster, position: int, ids: Sequence[int], since_s: float, limit_s: float, now: float
) -> Trouble:
    """The processes of these rank ids are frozen or gone, though their agent is well."""
    member = roster.membership.members[position]
    ranks = [roster.firsts[position] + member.ranks.index(i) for i in ids]
    reason = (
        f"{name_ranks(ranks)} on host {member.host} gave no sign of life for "
        f"{so_far(since_s, now, roster.membership.silence_s)}: its process is frozen or gone"
    )
    return Trouble(since_s, limit_s, reason, cause=Cause("silent", tuple(ids)))


def late_ranks(names: str, ids: Iterable[int], step: int, timeout_s: float) -> Verdict:
    reason = f"late: {names} did not call step {step} within {timeout_s:g} s of the other ranks"
    return Verdict(reason, cause=Cause.of_ranks("late", tuple(ids)))
