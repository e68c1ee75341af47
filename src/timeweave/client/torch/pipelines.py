"""Undoes the pass by which a pipeline's new stages find their shapes, if only a failure caused it.

A schedule makes that pass in its first step, and whenever it turns from training to evaluation or
back. The pass counts in buffers, and erases FSDP's gradients. A schedule that is made again takes
the place of the one that was made in the same turn, so the state has each one's last direction.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import count
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from torch.distributed.pipelining.schedules import _PipelineSchedule

from timeweave.client.torch.saving import Entry, Saver
from timeweave.errors import InputError


class _Origin(NamedTuple):
    turn: int  # among the schedules that its step made
    loads: int  # of the state, until then
    is_restored: bool  # that step


class Pipelines:
    def __init__(self, saver: Saver) -> None:
        self._saver, self._loads = saver, 0
        self._trains: dict[int, bool] = {}  # by turn
        self._origins = WeakKeyDictionary[Any, _Origin]()
        self._turns, self._is_restored = count(), False
        saver.own.append(Entry(lambda: self._trains, self._set))

    def begin_step(self, is_restored: bool) -> None:
        self._turns, self._is_restored = count(), is_restored
        self._loads += is_restored

    @contextmanager
    def watching(self) -> Iterator[None]:
        kind = _PipelineSchedule
        make, prepare = kind.__init__, kind._initialize_pp_stages

        def made(schedule: Any, *given: Any, **named: Any) -> None:
            make(schedule, *given, **named)
            self._origins[schedule] = _Origin(next(self._turns), self._loads, self._is_restored)

        def prepared(schedule: Any, *given: Any, **named: Any) -> Any:
            is_used = named["fwd_initialized"] if "fwd_initialized" in named else given[4]
            return self._prepare(schedule, is_used, lambda: prepare(schedule, *given, **named))

        kind.__init__, kind._initialize_pp_stages = made, prepared
        try:
            yield
        finally:
            kind.__init__, kind._initialize_pp_stages = make, prepare

    def _set(self, trains: dict[int, bool]) -> None:
        self._trains = trains

    def _prepare(self, schedule: Any, is_used: bool, prepare: Callable[[], Any]) -> Any:
        from_before = _Origin(len(self._origins), self._loads, True)
        turn, loads, is_restored = self._origins.setdefault(schedule, from_before)
        if is_used and loads != self._loads:
            raise InputError("make a pipeline's stages and schedule again if step.is_restored")
        last, self._trains[turn] = self._trains.get(turn), schedule._has_backward
        if is_used or last != schedule._has_backward:
            return prepare()
        before, result = self._saver.image_of_pass(), prepare()
        if is_restored:
            self._saver.undo_pass(before)
        elif not np.array_equal(before, self._saver.image_of_pass()):
            raise InputError(
                f"a new {type(schedule).__name__} has changed its model's buffers or gradients to "
                "find its shapes, which a repeated step would not: make it only if step.is_restored"
            )
        return result
