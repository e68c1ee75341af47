"""Asks the other controllers whether they still vote in a generation.

A later generation begins only once a majority has left this one for good. So if a majority votes in
this one after a read has begun, nothing that was acknowledged before the read is missing from it.
"""

from __future__ import annotations

import asyncio
import contextlib

from timeweave.control.storage.replicated.neighbours import RETRY_S, Neighbours
from timeweave.control.storage.replicated.peers import Peer
from timeweave.control.waking import Signal
from timeweave.errors import Unavailable


class RollCall:
    """Each controller has one question at a time, which serves all the calls made before it."""

    def __init__(self, generation: int, neighbours: Neighbours) -> None:
        self._generation, self._neighbours = generation, neighbours
        self._calls = 0
        self._answered = {peer.index: 0 for peer in neighbours.others}  # up to which call
        self._called, self._heard = Signal(), Signal()

    def begin(self) -> int:
        """Returns the call's number, for `require_majority`."""
        self._calls += 1
        self._called.notify()
        return self._calls

    async def require_majority(self, call: int, within_s: float) -> None:
        def has_majority() -> bool:
            others = sum(answered >= call for answered in self._answered.values())
            return 1 + others >= self._neighbours.majority

        if not await self._heard.until(has_majority, within_s):
            raise Unavailable("not in touch with a majority of the controllers")

    async def run(self) -> None:
        await asyncio.gather(*map(self._keep_asking, self._neighbours.others))

    async def _keep_asking(self, peer: Peer) -> None:
        while True:
            while self._answered[peer.index] == self._calls:
                await self._called.wait()
            call = self._calls
            with contextlib.suppress(Unavailable):
                if (await peer.report()).generation == self._generation:
                    self._answered[peer.index] = call
                    self._heard.notify()
                    continue
            await asyncio.sleep(RETRY_S)
