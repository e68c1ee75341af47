"""Keeps frames out of a slow port's queue, from which nothing can take them back.

A host's own frames must cross its ports, and those that it relays can go another way. So when its
ports lag it stops relaying at once, without waiting for the root's verdict.
"""

from __future__ import annotations

from collections.abc import Collection, Mapping
from math import inf

from timeweave.protocol.fabric import Fabric
from timeweave.protocol.lateness import Lateness
from timeweave.protocol.site import Site

ALARM_LATES = 4  # how long a host acts on its own evidence, unless the root asks about a port
STRAGGLERS_S = 1.5  # frames that were sent before a verdict may keep coming for this long


class PortGuard:
    def __init__(self, site: Site, fabric: Fabric, lateness: Lateness) -> None:
        self._site, self._lateness = site, lateness
        self.ports = set(fabric.table.links_out[fabric.topology.index[site.host]])
        self._bad: set[int] = set()
        self._purged: set[int] = set()
        self._purged_s = -inf

    def shed(self, keep: Mapping[int, float], factors: Mapping[int, float], begun: bool) -> None:
        """Take the root's verdicts. Those that come before the step has `begun` strand nothing."""
        # A host's only port is narrowed only once measured: a false alarm would stall the host.
        several = len(self.ports) > 1
        self._bad = {k for k in self.ports if keep.get(k) == 0 and (several or factors[k])}
        # Only once for a port: if suspicion of it comes and goes, it may be the one way through.
        if begun and self._bad - self._purged:
            self._purged_s = self._site.world.now()
            self._site.report_lost(self._site.relay.purge())
        self._purged |= self._bad

    def look(self, on_trial: Collection[int]) -> set[int]:
        """Pause or empty the relay if need be. Returns the ports to narrow."""
        lateness, relay, now = self._lateness, self._site.relay, self._site.world.now()
        doubted = any(port >> 1 in on_trial for port in self.ports)
        alarmed = (
            len(lateness.lagging_lanes) > 1  # one lane may only lead to a host that has stalled
            and relay.used_s > lateness.lagging_s - 1
            and (doubted or now < lateness.lagging_s + ALARM_LATES * lateness.late_s)
        )
        refusing = self._bad == self.ports and now < self._purged_s + STRAGGLERS_S
        if alarmed or refusing:
            relay.pause(lateness.late_s / 2)
        if refusing:
            self._site.report_lost(relay.purge())
        # Verdicts come one by one, and frames must not all move to the port that is judged last.
        if len(self.ports) > 1 and (alarmed or (doubted and (self._bad or lateness.lagging))):
            return self.ports
        return self._bad
