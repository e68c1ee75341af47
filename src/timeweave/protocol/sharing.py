"""Divides links among the jobs that are busy on them. Their roots tell each other who is.

Every root works the division out from the same claims, so none has to ask another.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from math import inf

import numpy as np
from msgspec.structs import replace

from timeweave.protocol.datagrams import Claim
from timeweave.protocol.site import Site

REPEAT_S, CLAIM_LIFE_S = 1.0, 3.0
CONTESTED_FILL = 0.94  # jobs overlap as they start and stop, and a full link never drains that
SPARE_FILL = 0.85  # up to here, a job takes what others cannot use of their shares
SPARE_ROUNDS, LEAST_SPARE = 8, 0.01
FULL_USE = 255
RECENT_S = 5.0  # a job that was busy this lately may be so again at any moment
FORGET_S = 120.0
WARY_S = 0.15  # how long the claims of jobs that start together may take to come
WARY_STARTS = 2  # for so many starts, a job that once started with this one is expected to again


def share_of_first(claims: Sequence[Claim], link_count: int) -> np.ndarray:
    """The share of each link that the first of these claims may use while all of them are busy.

    A link is divided by weight among its jobs, and a job's part evenly among its groups. A group
    runs only as fast as its scarcest link allows, so it leaves some of its other shares unused.
    That is offered by weight to the groups that have room on all their links, round after round.
    """
    each = [np.frombuffer(claim.links, np.int32) for claim in claims]
    counts = [len(links) for links in each]
    link, owner = np.concatenate(each), np.repeat(np.arange(len(claims)), counts)
    firsts = np.cumsum(counts) - counts

    def on_link(values: np.ndarray) -> np.ndarray:
        return np.bincount(link, values)[link]

    def least_of_owner(values: np.ndarray) -> np.ndarray:
        return np.minimum.reduceat(values, firsts)[owner]

    jobs = [claim.job for claim in claims]
    job = np.array([jobs.index(name) for name in jobs])[owner]
    _, pair, groups = np.unique(job * link_count + link, return_inverse=True, return_counts=True)
    weight = np.array([claim.weight for claim in claims])[owner] / groups[pair]
    contested = np.bincount(link)[link] > 1
    fair = np.where(contested, CONTESTED_FILL * weight / on_link(weight), 1)

    uses = (claim.use or bytes([FULL_USE]) * n for claim, n in zip(claims, counts, strict=True))
    use = np.frombuffer(b"".join(uses), np.uint8) / FULL_USE
    growing = np.array([bool(claim.use) for claim in claims])[owner]
    used = np.where(growing, least_of_owner(fair / use) * use, fair)
    for _ in range(SPARE_ROUNDS):
        spare = np.where(contested, SPARE_FILL, 1) - on_link(used)
        growing &= least_of_owner(spare) > LEAST_SPARE
        if not growing[0]:
            break
        offer = np.divide(spare * weight, on_link(weight * growing), out=0 * spare, where=growing)
        used += least_of_owner(offer / use) * use
    share = np.ones(link_count)
    share[each[0]] = np.maximum(fair, used)[: counts[0]]
    return share


@dataclass
class Rival:
    claim: Claim  # its last with any links
    expected_until: int  # the last of this job's starts at which it is presumed to start too
    serial: int = 0
    busy: bool = False
    heard_s: float = -inf
    began_s: float = -inf


class Sharing:
    def __init__(self, site: Site, group: int, job: str) -> None:
        self._site, self._group, self._job = site, group, job
        self.weight = 1.0
        self.rival_hosts: list[str] = []
        self._rivals: dict[int, Rival] = {}
        self._claim: Claim | None = None
        self._sent: Claim | None = None
        self._starts = 0
        self._began_s = self._sent_s = -inf
        self._divided: tuple[list[Claim], np.ndarray] | None = None

    @property
    def contested(self) -> bool:
        """Whether another job's frames may be on the links."""
        since_s = self._site.world.now() - RECENT_S
        return any(rival.heard_s > since_s for rival in self._rivals.values())

    def hear(self, claim: Claim) -> bool:
        """True if it may change the division."""
        rival, now = self._rivals.get(claim.group), self._site.world.now()
        if claim.group == self._group or (rival and rival.serial >= claim.serial):
            return False
        serial, claim = claim.serial, replace(claim, serial=0)
        rival = self._rivals[claim.group] = rival or Rival(claim, self._starts + WARY_STARTS)
        before = rival.busy, rival.claim
        if claim.links and not rival.busy:
            rival.began_s = now
            self._note_joint_start(rival)
        rival.serial, rival.busy, rival.heard_s = serial, bool(claim.links), now
        rival.claim = claim if rival.busy else rival.claim
        return before != (rival.busy, rival.claim)

    def claim(self, wiring: str, busy_s: np.ndarray, steady: bool) -> np.ndarray | float:
        """Tell the rivals how long this step keeps each link busy. Returns its share of each.

        Only `steady` traffic, which is spread evenly over the step, gives or takes spare shares.
        """
        if not self.rival_hosts or not busy_s.any():
            return 1.0
        links = np.flatnonzero(busy_s).astype(np.int32)
        use = np.ceil(FULL_USE * (busy_s[links] / busy_s.max())).astype(np.uint8).tobytes()
        own = Claim(self._group, 0, wiring, self.weight, links.tobytes(), self._job, use * steady)
        before, self._claim, now = self._claim, own, self._site.world.now()
        if not before:
            self._begin(now)
        # Counts may change at every step, and steps may take a millisecond.
        if not before or (own != self._sent and now > self._sent_s + WARY_S):
            self._send(own)

        wary = now < self._began_s + 0.9 * WARY_S
        claims = [own] + [
            rival.claim
            for rival in self._rivals.values()
            if rival.busy or (wary and self._starts <= rival.expected_until)
            if rival.claim.links and rival.claim.wiring == wiring
        ]
        if not self._divided or self._divided[0] != claims:
            self._divided = claims, share_of_first(claims, len(busy_s))
        return self._divided[1]

    def release(self) -> None:
        if claim := self._claim:
            self._claim = None
            self._send(replace(claim, links=b"", use=b""))

    def tick(self) -> bool:
        """Repeat this job's claim and let the others' lapse. True if one that counted did."""
        now = self._site.world.now()
        if now > self._sent_s + REPEAT_S:
            self._repeat()
        self._rivals = {g: r for g, r in self._rivals.items() if now < r.heard_s + FORGET_S}
        lapsed = [r for r in self._rivals.values() if r.busy and now > r.heard_s + CLAIM_LIFE_S]
        for rival in lapsed:
            rival.busy = False
        return bool(lapsed)

    def _begin(self, now: float) -> None:
        self._starts, self._began_s = self._starts + 1, now
        for rival in self._rivals.values():
            self._note_joint_start(rival)
        # A rival that misses the claim floods the links, and a start is when queues overflow.
        self._site.world.after(WARY_S / 2, self._repeat)

    def _note_joint_start(self, rival: Rival) -> None:
        if abs(rival.began_s - self._began_s) < WARY_S:
            rival.expected_until = self._starts + WARY_STARTS

    def _repeat(self) -> None:
        if self._claim:
            self._send(self._claim)

    def _send(self, claim: Claim) -> None:
        site, serial = self._site, next(self._site.serials)
        self._sent, self._sent_s = claim, site.world.now()
        message = replace(claim, serial=serial)
        for host in self.rival_hosts:
            site.post(site.way(site.fabric, site.host, host, {}, serial % 4), message)
