"""What a caller may ask of the planners, beyond the workload."""

from __future__ import annotations

import logging
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from math import inf, isnan
from threading import Event

from timeweave.errors import InputError
from timeweave.model.limits import MAX_SENDS
from timeweave.model.schedule import Schedule

log = logging.getLogger(__name__)

MAX_EPOCHS = 10_000_000


def _ignore_progress(stage: str, fraction: float) -> None:
    pass


@dataclass(frozen=True, eq=False)
class Options:
    chunks: int | None = None  # for each shard, or each pair in an all-to-all; None: planner picks
    epochs: int | None = None
    deadline: float | None = None  # on `time.monotonic()`: when to be done, if any schedule can be
    progress: Callable[[str, float], None] = _ignore_progress  # a stage's name, and 0 to 1
    say: Callable[[str], None] = log.info  # why a method was refused, and what is tried instead
    previous: Schedule | None = None  # one that is running: an all-to-all keeps most of its routes
    exact: bool = False  # also solve the whole integer program, which only a few hosts allow
    # It is for agents, which send all the repeats of a chunk as one stream. A schedule may then
    # repeat although messages have a cost, which then counts only in total.
    streamed: bool = False
    thrifty: bool = False  # others share its links, so trees spare them at some cost in time alone
    mends: bool = False  # groups wait for it, so it makes one short search from their running trees
    may_fork: bool = False  # as in `each_of`
    cut_short: Event = field(default_factory=Event)  # set once a stage has stopped for lack of time

    def __post_init__(self) -> None:
        for name, most in (("chunks", MAX_SENDS), ("epochs", MAX_EPOCHS)):
            if (value := getattr(self, name)) is not None and not 1 <= value <= most:
                raise InputError(f"{name} must be from 1 to {most:,}, not {value:,}")
        if self.deadline is not None and isnan(self.deadline):
            raise InputError("the time limit is not a number")

    def expired(self) -> bool:
        if late := self.deadline is not None and time.monotonic() >= self.deadline:
            self.cut_short.set()
        return late

    def left_s(self) -> float:
        """A time limit for a solver, which is never quite zero."""
        return inf if self.deadline is None else max(0.01, self.deadline - time.monotonic())

    def leaving(self, reserve_s: float, share: float = 1.0) -> Options:
        """For a stage that may use this share of the time, less what must follow in any case."""
        if self.deadline is None:
            return self
        now = time.monotonic()
        return replace(self, deadline=now + (self.deadline - reserve_s - now) * share)
