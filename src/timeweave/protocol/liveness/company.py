"""Tells one long silence of a root from two short cuts, the root's and this host's own.

While its root is silent, a member sends datagrams to itself by way of a few fellow members. If the
root is lost they all return, and if this host is cut off none does. If some seconds pass with none
and others with some, then this host's own cut explains that part of the silence.
"""

from __future__ import annotations

from collections.abc import Sequence
from itertools import count
from math import inf

from timeweave.protocol.liveness import timing
from timeweave.protocol.liveness.messages import Lap
from timeweave.protocol.site import Site

GAP_S = 1.0  # between laps
LOST_LAPS = 3  # in a row, that show a cut


class Company:
    """One host's, for all of its groups."""

    def __init__(self, site: Site) -> None:
        self._site, self._now, self._salts = site, site.world.now, count()
        self._sent_s = self._returned_s = -inf  # the latest lap to leave; and to leave and return
        self._unanswered = 0
        self._cut_began_s = self._cut_seen_s = -inf  # the latest cut: at the earliest, and last

    def look(self, hosts: Sequence[str], root: str) -> None:
        """Call this often while the root of those hosts is silent."""
        site, now_s = self._site, self._now()
        if now_s < self._sent_s + GAP_S or len(hosts) < 3 or site.host not in hosts:
            return
        if now_s > self._sent_s + timing.WARN_S:  # another silence, or this agent stood still
            self._unanswered = 0
        if self._unanswered == LOST_LAPS:
            self._cut_began_s = self._returned_s
        if self._unanswered >= LOST_LAPS:
            self._cut_seen_s = now_s
        self._sent_s, self._unanswered = now_s, self._unanswered + 1
        me = hosts.index(site.host)
        fellows = {hosts[(me + step) % len(hosts)] for step in (1, -1, len(hosts) // 2)}
        for host in sorted(fellows - {root}):
            fabric, salt = site.fabric_with([host]), next(self._salts)
            out = site.path(fabric, site.host, host, {}, salt)
            if out and (back := fabric.retrace(out, {}, salt)):
                site.post(fabric.way(out, salt) + fabric.way(back, salt), Lap(now_s))

    def on_return(self, lap: Lap) -> None:
        self._unanswered, self._returned_s = 0, max(self._returned_s, lap.sent_s)

    def cut_off_s(self, since_s: float) -> float:
        """For how long this host has been cut off since then, unless that was all the time."""
        if self._returned_s < since_s + timing.WARN_S:
            return 0.0
        return max(self._cut_seen_s - max(self._cut_began_s, since_s), 0.0)
