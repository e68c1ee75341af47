"""Keeps a sender's net alive for as long as anything may run on it."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from timeweave.errors import TimeweaveError
from timeweave.protocol.world import World
from timeweave.pump.pump import Net


class Holders:
    """Counts the open steps and the leases that use a net.

    A net is retired when its fabric is replaced or forgotten. Nothing new begins on it then, and it
    is closed once its last holder has let go.
    """

    def __init__(self, world: World, net: Net) -> None:
        self._world, self._net, self._count = world, net, 0
        self.is_retired = False

    def hold(self) -> None:
        if self._net.closed:
            raise TimeweaveError("a net that is closed cannot be held")
        self._count += 1

    def let_go(self) -> None:
        self._count -= 1
        if self.is_retired:
            self._close_soon()

    def retire(self) -> None:
        self.is_retired = True
        self._close_soon()

    def _close_soon(self) -> None:
        """Not at once, since the caller may still be stopping its run."""
        self._world.after(0, self._close)

    def _close(self) -> None:
        if not self._count:
            self._net.close()


class WhileOpen:
    """A world whose timers do nothing once the net has been closed."""

    def __init__(self, world: World, net: Net) -> None:
        self._world, self._net, self.now = world, net, world.now

    def __getattr__(self, name: str) -> Any:
        return getattr(self._world, name)

    def after(self, delay_s: float, action: Callable[[], None]) -> None:
        def run() -> None:
            if not self._net.closed:
                action()

        self._world.after(delay_s, run)
