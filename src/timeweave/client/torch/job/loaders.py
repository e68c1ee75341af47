"""What a `Job` must know of torchdata's `StatefulDataLoader`.

Asking it for its state starts its iterator, if it has none. That would be before the program has
set its sampler's epoch. And a loaded loader starts an iterator that the original had long had,
which draws from generators.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any


def _kind() -> Any:
    """It imports nothing."""
    return getattr(sys.modules.get("torchdata.stateful_dataloader"), "StatefulDataLoader", None)


def among(things: Iterable[Any]) -> list[Any]:
    return [it for it in things if isinstance(it, _kind() or ())]


@contextmanager
def unstarted() -> Iterator[None]:
    """Meanwhile a loader with no iterator gives the state that it was last loaded with."""
    if not (kind := _kind()):
        yield
        return

    def state_dict(self: Any) -> Any:
        return stock(self) if self._iterator is not None else self.next_iter_state or {}

    stock, kind.state_dict = kind.state_dict, state_dict
    try:
        yield
    finally:
        kind.state_dict = stock


def has_started(loader: Any) -> bool:
    """In this worker, or in one that it has resumed."""
    return loader._iterator is not None or "_get_iterator" in vars(loader)


def around_next_start(loader: Any, wrap: Callable[[], Any]) -> None:
    """Its next iterator will be made inside the context `wrap()`."""

    def start() -> Any:
        del loader._get_iterator
        with wrap():
            return loader._get_iterator()

    loader._get_iterator = start
