"""Whether a resumption's hosts reach each other while it waits. No I/O.

Between two generations no group watches the data links, and a busy rank may be waited for long. So
every member's agent is asked to keep trying to reach one of them, the *anchor*.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from math import inf

from timeweave.control.groups.membership.reachability import MAX_NAMED_HOSTS, QUIET_S, Asking
from timeweave.model.membership import Membership
from timeweave.protocol.liveness.contact import SEARCH_S
from timeweave.remote.rendezvous import Anchor, Join, Presence

BEGINS_S = 1.5  # into the wait; most resumptions have formed by then
HEARD_S = 4.5  # in which every agent that runs has been asked, and has answered


class Vigil:
    """For one generation's end."""

    def __init__(self) -> None:
        self.anchor: Anchor | None = None
        self._since_s = inf
        self._ranks: Mapping[str, int] = {}  # how many each host has
        self._known: set[int] = set()  # the generation's own agents
        self._fresh: dict[str, int] = {}  # those that have replaced them, by host
        self._heard_s: dict[str, float] = {}
        self._reached_s: dict[str, float] = {}
        self._failing: set[str] = set()  # until they have reached an anchor again

    def keep(self, membership: Membership, came: Sequence[Asking], now_s: float) -> None:
        """At each tick at which it still waits. An anchor that stops asking is replaced."""
        if not self._ranks:
            self._ranks = {member.host: len(member.ranks) for member in membership.members}
            self._known = {member.incarnation for member in membership.members}
        if not self.anchor and now_s < min(each.first_s for each in came) + BEGINS_S:
            return
        asking = [each.join for each in came if now_s < each.last_s + QUIET_S]
        if asking and not any(self.anchor and self.anchor[:2] == _agent(j) for j in asking):
            hosts = tuple(self._ranks) * (len(self._ranks) <= MAX_NAMED_HOSTS)
            self.anchor = Anchor(*_agent(min(asking, key=lambda join: min(join.ranks))), hosts)
            self._since_s = now_s

    def hear(self, presence: Presence, now_s: float) -> Anchor | None:
        """Returns what that agent should try to reach."""
        host, incarnation = presence.host, presence.incarnation
        if not self.anchor or host not in self._ranks or incarnation is None:
            return None
        if incarnation not in self._known:
            self._fresh[host] = incarnation
        for anchor, reached, tried_s in presence.contacts:
            if anchor == self.anchor.incarnation:
                self._heard_s[host] = now_s
                if reached:
                    self._reached_s[host] = now_s - tried_s
                    self._failing.discard(host)
                elif reached is False:
                    self._failing.add(host)
        return self.anchor._replace(fresh=tuple(self._fresh.items()))

    def contact_s(self, now_s: float) -> float | None:
        """Since all hosts were known to reach each other, but for those whose agent is silent."""
        if now_s < self._since_s + HEARD_S:
            return None
        heard = (host for host, at_s in self._heard_s.items() if now_s < at_s + HEARD_S)
        hosts = self._failing.union(heard)
        since_s = min((self._reached_s.get(host, -inf) for host in hosts), default=-inf)
        return now_s - since_s if since_s > -inf else None

    def cut_off(self, now_s: float) -> tuple[str, ...]:
        """The smaller side, which may be the anchor's. None until all have had time to tell."""
        if now_s < self._since_s + HEARD_S + SEARCH_S:
            return ()
        far = sum(self._ranks[host] for host in self._failing)
        is_near_larger = 2 * far <= sum(self._ranks.values())
        side = self._failing if is_near_larger else self._ranks.keys() - self._failing
        return tuple(sorted(side or self._failing))


def _agent(join: Join) -> tuple[str, int]:
    return join.host, join.incarnation


def merged(anchors: Iterable[Anchor]) -> list[Anchor]:
    """One try serves all groups that have the same anchor."""
    by_agent: dict[int, Anchor] = {}
    for each in anchors:
        other = by_agent.get(each.incarnation, each)
        fresh = tuple(sorted({*each.fresh, *other.fresh})[:MAX_NAMED_HOSTS])
        widest = max(other, each, key=lambda anchor: len(anchor.survivors))
        by_agent[each.incarnation] = widest._replace(fresh=fresh)
    return list(by_agent.values())
