"""Finds the variables that a program assigns only together, such as a file and its `is_open`.

A load must not part them. They are known by their names, in runs of code that have no branch.
"""

from __future__ import annotations

import dis
from collections import defaultdict
from collections.abc import Hashable
from itertools import pairwise
from types import CodeType, FunctionType
from typing import Any, NamedTuple
from uuid import uuid4

from timeweave.client.torch.fields import is_programs


class Companions:
    def __init__(self) -> None:
        self._runs = defaultdict[object, set[tuple[CodeType, int]]](set)  # that assign each name
        self._counts: set[object] = set()  # the names whose new values come from their old ones
        self._seen: set[CodeType] = set()

    def note(self, code: CodeType, start: int = 0) -> None:
        if code in self._seen or code.co_name == "__init__":
            return
        self._seen.add(code)
        run, read = start, set[str]()
        for last, step in pairwise(it for it in dis.get_instructions(code) if it.offset >= start):
            if step.is_jump_target or "JUMP" in last.opname:
                run, read = step.offset, set()
            is_item = (last.opname, step.opname) == ("LOAD_CONST", "STORE_SUBSCR")
            if type(name := (last if is_item else step).argval) is not str or "FAST" in step.opname:
                continue
            if step.opname.startswith("STORE"):
                self._runs[name].add((code, run))
                self._counts |= read & {name}
            elif step.opname != "LOAD_CONST":
                read.add(name)

    def note_methods(self, kind: type) -> None:
        for base in kind.__mro__:
            for it in vars(base).values() if is_programs(base.__module__) else ():
                if type(it) is FunctionType:
                    self.note(it.__code__)

    def goes_with(self, name: object, other: object) -> bool:
        """Whether the other is assigned wherever this one is."""
        runs = self._runs.get(name)
        return bool(runs and name not in self._counts and runs <= self._runs.get(other, set()))

    def goes_just_with(self, name: object, other: object) -> bool:
        """Whether the other, which may be a count, is also assigned nowhere else."""
        return self.goes_with(name, other) and self._runs[name] == self._runs[other]


class Tie(NamedTuple):
    """Of a number to the values beside it that cannot be saved."""

    name: str  # of those very values, which no other process has
    has_moved: bool  # the number has changed while they have not


class Ties:
    def __init__(self) -> None:
        self._last: dict[Hashable, tuple[Tie, list[Any], Any]] = {}  # by the number's place

    def note(self, place: Hashable, number: Any, others: list[Any]) -> Tie:
        if tie := self.find(place, others):
            tie = Tie(tie.name, tie.has_moved or self._last[place][2] != repr(number))
        self._last[place] = (tie := tie or Tie(uuid4().hex, False)), others, repr(number)
        return tie

    def find(self, place: Hashable, others: list[Any]) -> Tie | None:
        """The last one, if these are still its values."""
        tie, old, _ = self._last.get(place, (None, [], None))
        return tie if list(map(id, old)) == list(map(id, others)) else None
