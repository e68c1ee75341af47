"""The latest report from each of the other controllers."""

from __future__ import annotations

import asyncio
from collections.abc import Sequence

from timeweave.control.storage.replicated.peers import Peer, Report
from timeweave.control.waking import Signal
from timeweave.errors import Unavailable

# Counted in failed calls and not in seconds, so that a pause of our own makes nobody a suspect.
MISSES_TO_SUSPECT = 2
RETRY_S = 0.1


class Neighbours:
    def __init__(self, peers: Sequence[Peer], own_index: int, changed: Signal) -> None:
        self.own_index = own_index
        self.peers = peers  # with this controller
        self.others = [peer for peer in peers if peer.index != own_index]
        self.majority = len(peers) // 2 + 1
        self.reports: dict[int, Report] = {}  # of those that answer
        self.silent = {peer.index: f"controller {peer.index} is not heard" for peer in self.others}
        self.changed = changed

    async def listen(self) -> None:
        await asyncio.gather(*(self._listen_to(peer) for peer in self.others))

    async def unresolved(self) -> frozenset[int]:
        """Those whose names do not resolve."""
        found = await asyncio.gather(*(peer.resolves() for peer in self.others))
        return frozenset(p.index for p, does in zip(self.others, found, strict=True) if not does)

    def works(self, peer: object) -> bool:
        """Whether it is heard, and its disk answers."""
        return any(self.peers[i] is peer and not r.stalled for i, r in self.reports.items())

    def ready(self, stored_format: int) -> list[int]:
        """Those that could lead a store of this format."""
        return sorted(i for i, r in self.reports.items() if r.ready and r.format >= stored_format)

    def ready_by_hearsay(self, stored_format: int) -> set[int]:
        """One cut link between two controllers must not make them choose different leaders."""
        heard = (i for r in self.reports.values() if r.format >= stored_format for i in r.hears)
        return {*self.ready(stored_format), *heard}

    async def _listen_to(self, peer: Peer) -> None:
        misses = 0
        while True:
            try:
                self.reports[peer.index] = await peer.report(self.reports.get(peer.index))
                self.silent.pop(peer.index, None)
                misses = 0
            except Unavailable as error:
                misses += 1
                if misses >= MISSES_TO_SUSPECT:
                    self.reports.pop(peer.index, None)
                    self.silent[peer.index] = str(error)
            self.changed.notify()
            if misses:
                await asyncio.sleep(RETRY_S)
