"""The states that wait while another has its run, and what the program does to them meanwhile."""

from __future__ import annotations

from itertools import takewhile
from weakref import WeakKeyDictionary, WeakSet

import numpy as np

from timeweave.client.state import Fingerprint, State
from timeweave.model.custody import NOT_HELD


class Bystanders:
    def __init__(self) -> None:
        self._seen: WeakKeyDictionary[State, Fingerprint] = WeakKeyDictionary()
        self._changed: WeakSet[State] = WeakSet()  # sharded, and by any process
        self.are_on_one_host = False
        # The rest is for `waiting`.
        self._last_runs: WeakKeyDictionary[State, int] = WeakKeyDictionary()
        self.most_waiting = 0  # on any process of this generation
        self.agreed: dict[int, int] = {}  # digests, by their state's last run
        self.lent: WeakSet[State] = WeakSet()  # passed over, and since given the members' values

    @property
    def are_changed(self) -> bool:
        """Whether the copies of their shards are outdated."""
        return bool(self._changed)

    def hold_up_a_drain(self, running: State) -> bool:
        """Whether the program still holds a state that it ran before it first ran this one.

        Any other counts if it is sharded, or the job has one host: no other host has it.
        """
        states = list(self._seen)
        earlier = list(takewhile(lambda it: it is not running, states))
        return any(
            state in earlier or state.sections or self.are_on_one_host
            for state in states
            if state is not running and state.number != NOT_HELD
        )

    def note_change(self) -> None:
        """Some process has made one, and may be lost before it can tell of it again."""
        for state, seen in self._seen.items():
            if seen and state.sections:
                state.is_touched = True
                self._changed.add(state)

    def note_call(self, running: State, run: int) -> None:
        """The program has called `run`."""
        for state, before in list(self._seen.items()):
            if not before:  # it had the last run
                state.written = frozenset()
            if before or state is not running:
                now = self._seen[state] = state.fingerprint()
                state.written |= {(run, part) for part, it in enumerate(before) if it != now[part]}
                if state.sections and state.keeper and not state.keeper.has_left(now):
                    self._changed.add(state)
        self._seen[running] = []
        self._changed.discard(running)
        self.agreed.clear()
        self.lent.discard(running)

    def note_run(self, state: State, run: int) -> None:
        """It takes part in that run, or passes over it."""
        self._last_runs[state] = run

    def waiting(self, running: State) -> dict[int, State]:
        """The other replicated states, by their last run."""
        runs = list(self._last_runs.items())
        return {run: it for it, run in runs if it is not running and not it.sections}

    def as_called(self, state: State) -> Fingerprint | None:
        """Its arrays as the program called this run, unless they are not the job's."""
        is_held = state in self.lent or (state.number != NOT_HELD and not state.is_torn)
        return self._seen.get(state) if is_held else None

    def needed_arrays(self, running: State) -> list[np.ndarray]:
        states = (it for it in list(self._seen) if it.sections or self.as_called(it))
        return [part.array for state in (running, *states) for part in state.parts]

    def note_filling(self, running: State) -> None:
        """What `waiting` has written is no change by the program."""
        for state in self.waiting(running).values():
            if not self.as_called(state):
                self._seen[state] = state.fingerprint()
