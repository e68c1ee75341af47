"""The states that wait while another has its run, and what the program does to them meanwhile."""

from __future__ import annotations

from itertools import takewhile
from weakref import WeakKeyDictionary, WeakSet

from timeweave.client.state import Fingerprint, State
from timeweave.model.custody import NOT_HELD


class Bystanders:
    def __init__(self) -> None:
        self._seen: WeakKeyDictionary[State, Fingerprint] = WeakKeyDictionary()
        self._changed: WeakSet[State] = WeakSet()  # sharded, and by any process
        self.are_on_one_host = False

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
