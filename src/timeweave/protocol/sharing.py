"""Divides links among the jobs that are busy on them. Their roots tell each other who is."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from timeweave.protocol.datagrams import Claim
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.site import Site

REPEAT_S, CLAIM_LIFE_S = 1.0, 3.0
CONTESTED_FILL = 0.94  # jobs overlap as they start and stop, and a full link never drains that
RECENT_S = 5.0  # a job that was busy this lately may be starting a step right now


@dataclass
class Rival:
    claim: Claim  # its last with any links
    serial: int
    busy: bool
    heard_s: float


class Sharing:
    def __init__(self, site: Site, group: int) -> None:
        self._site, self._group = site, group
        self.weight = 1.0
        self.rival_hosts: list[str] = []
        self._rivals: dict[int, Rival] = {}
        self._claim: Claim | None = None
        self._claimed_s = 0.0

    @property
    def contested(self) -> bool:
        """Whether another job's frames may be on the links."""
        return bool(self._rivals)

    def hear(self, claim: Claim) -> bool:
        """True if it changes who is busy."""
        known, now = self._rivals.get(claim.group), self._site.world.now()
        if claim.group == self._group or (known and known.serial >= claim.serial):
            return False
        last = known.claim if known and not claim.links else claim
        self._rivals[claim.group] = Rival(last, claim.serial, bool(claim.links), now)
        return not known or (known.busy, known.claim.links) != (bool(claim.links), last.links)

    def share(self, fabric: Fabric, wary: bool) -> np.ndarray | float:
        """Of each link: this job's weight over that of all that are busy there, or were lately."""
        if not self._rivals:
            return 1.0
        total = np.full(len(fabric.rate), self.weight)
        for rival in self._rivals.values():
            if (rival.busy or wary) and rival.claim.wiring == fabric.topology.wiring:
                total[np.frombuffer(rival.claim.links, np.int32)] += rival.claim.weight
        return np.where(total > self.weight, CONTESTED_FILL * self.weight / total, 1)

    def claim(self, wiring: str, load: np.ndarray) -> None:
        if self.rival_hosts:
            links = np.flatnonzero(load > 0).astype(np.int32).tobytes()
            if not self._claim or self._claim.links != links:
                self._claim = Claim(self._group, 0, wiring, self.weight, links)
                self._send(self._claim)

    def release(self) -> None:
        if claim := self._claim:
            claim.links, self._claim = b"", None
            self._send(claim)

    def tick(self) -> bool:
        """Repeat this job's claim and let the others' lapse. True if one that counted did."""
        now = self._site.world.now()
        if self._claim and now > self._claimed_s + REPEAT_S:
            self._send(self._claim)
        self._rivals = {g: r for g, r in self._rivals.items() if now < r.heard_s + RECENT_S}
        lapsed = [r for r in self._rivals.values() if r.busy and now > r.heard_s + CLAIM_LIFE_S]
        for rival in lapsed:
            rival.busy = False
        return bool(lapsed)

    def _send(self, claim: Claim) -> None:
        site, serial = self._site, next(self._site.serials)
        self._claimed_s = site.world.now()
        message = Claim(claim.group, serial, claim.wiring, self.weight, claim.links)
        for host in self.rival_hosts:
            site.post(site.way(site.fabric, site.host, host, {}, serial % 4), message)
