"""Keeps a search for a way that works from going back to those that have failed.

Prices alone can keep it there. Where two short ways are dead, the one that is left may share a live
part with each, and so always cost more than either.
"""

from __future__ import annotations

from collections.abc import Callable, Collection
from random import Random

from timeweave.protocol.fabric import Fabric, Penalties, penalty
from timeweave.protocol.slices import Path

REMEMBERED_FAILURES = 32
MOST_GUESSES, SEARCHED_LINKS = 16, 2048  # for one try; each guess is a search of all links
GUESSED_DEAD = 50.0  # the price of such a cable


def untried(
    fabric: Fabric,
    find: Callable[[Penalties], Path | None],
    prices: Penalties,
    failed: Collection[Path],
    random: Random,
) -> Path | None:
    """Guesses at a dead cable on each failed path that comes up, until another path does."""
    cheapest = path = find(prices)
    if not cheapest or not fabric.knows_routes:  # where switches hash, each try takes other links
        return cheapest
    dead: dict[int, float] = {}
    for _ in range(min(SEARCHED_LINKS // len(fabric.rate), MOST_GUESSES)):
        if not path or path not in failed:
            break
        if penalty(path, dead):  # those guesses leave no way at all
            dead, path = {}, cheapest
        link = random.choice(path)
        dead[link] = dead[link ^ 1] = GUESSED_DEAD
        path = find({**prices, **dead})
    return cheapest if path in failed else path
