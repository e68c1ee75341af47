"""Which names a piece of Python code reads before it writes them, as its bytecode shows.

A name is that of a variable, or a dot and that of an attribute or a constant key. A `for` loop is
taken to make at least one turn, and exceptions are ignored.
"""

from __future__ import annotations

import dis
import inspect
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, fields
from functools import cache
from itertools import count, takewhile
from types import CodeType
from typing import NamedTuple

CLOCKS = frozenset(
    f"{dot}{name}{unit}"
    for name in ("time", "monotonic", "perf_counter", "process_time", "strftime", "now", "ctime")
    for dot in ("", ".")
    for unit in ("", "_ns")
)
GROWING = frozenset({".append", ".extend", ".appendleft", ".add_", ".sub_", ".mul_", ".lerp_"})
RESETTING = frozenset({".clear", ".zero_", ".fill_", ".copy_"})
ORDERS = "<", "<=", ">", ">="
NO_NEXT = "RETURN_", "RAISE_", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD"
ENDS_STATEMENT = (*NO_NEXT, "POP_TOP", "POP_JUMP", "JUMP", "FOR_ITER", "STORE_")
BEFORE_CALL = "PRECALL", "PUSH_NULL"
SCOPES = "_FAST", "_NAME", "_GLOBAL", "_DEREF"


@dataclass
class Uses:
    loaded: set[str] = field(default_factory=set)
    exposed: set[str] = field(default_factory=set)  # on some way, it is loaded before it is stored
    carried: set[str] = field(default_factory=set)  # that load adds to it, or ranks a value by it
    # A worker may catch up on these by itself: a flag that is compared with the step's number, or
    # a list of what has been done. So may it on one that every turn of the loop stores.
    derived: set[str] = field(default_factory=set)
    timed: set[str] = field(default_factory=set)  # it is stored from a clock

    def add(self, other: Uses, but: Iterable[str] = ()) -> None:
        for it in fields(self):
            getattr(self, it.name).update(getattr(other, it.name).difference(but))


def of_loop(code: CodeType, offset: int) -> Uses:
    """Of one turn of the loop in which a frame stands. Empty if it stands in none."""
    flow = _Flow(code)
    head = flow.head_at(offset)
    uses = flow.uses(flow.after(head), flow.reaching(head), head)
    for inner in _inner(code):  # which only its comprehensions can be, unless they have a name
        if inner.co_name.endswith(("comp>", "<genexpr>")) and flow.makes(inner, head):
            uses.add(of_function(inner))
    return uses


@cache
def of_function(code: CodeType) -> Uses:
    """Without its own local variables."""
    flow, uses = _Flow(code), Uses()
    own = code.co_varnames + code.co_cellvars
    uses.add(flow.uses([0], set(range(len(flow.steps)))), but=own)
    for inner in _inner(code):
        uses.add(of_function(inner), but=own)
    return uses


class Effect(NamedTuple):
    """Of running some code, with the functions that it calls."""

    exposed: frozenset[str] = frozenset()
    stored: frozenset[str] = frozenset()  # on every way through it


class Calls:
    """Follows a name's stores across functions, as when one method resets what another adds to.

    `callees` has the functions that go by each name. To load such a name is taken to call it.
    """

    def __init__(self, callees: Mapping[str, Collection[CodeType]]) -> None:
        self._callees, self._effects = callees, dict[CodeType, Effect]()

    def exposed(
        self, loops: Iterable[tuple[CodeType, int]], others: Iterable[CodeType]
    ) -> set[str]:
        """By those loops, and by any of the `others` that no name leads to."""
        found = set[str]()
        for code, offset in loops:
            head = (flow := _Flow(code)).head_at(offset)
            found |= flow.effect(self._of_operand, flow.after(head), flow.reaching(head), head)[0]
        for code in [it for it in others if it not in self._effects]:
            found |= self._of_function(code).exposed
        return found

    def _of_operand(self, operand: str | CodeType) -> Effect:
        if isinstance(operand, CodeType):  # which may never be called
            return Effect(self._of_function(operand).exposed)
        if not (effects := [self._of_function(it) for it in self._callees.get(operand, ())]):
            return Effect()
        exposed, stored = zip(*effects, strict=True)
        return Effect(frozenset.union(*exposed), frozenset.intersection(*stored))

    def _of_function(self, code: CodeType) -> Effect:
        if code not in self._effects:
            self._effects[code], flow = Effect(), _Flow(code)  # which ends a recursion
            exposed, stored = flow.effect(self._of_operand, [0], set(range(len(flow.steps))))
            own = set(code.co_varnames + code.co_cellvars)
            is_lazy = code.co_flags & inspect.CO_GENERATOR
            self._effects[code] = Effect(exposed - own, frozenset() if is_lazy else stored - own)
        return self._effects[code]


def names_in(code: CodeType) -> set[str]:
    """All variables and attributes that it or the code inside it mentions."""
    own = code.co_names + code.co_varnames + code.co_cellvars + code.co_freevars
    return set(own).union(*map(names_in, _inner(code)))


def _inner(code: CodeType) -> list[CodeType]:
    return [it for it in code.co_consts if isinstance(it, CodeType)]


class _Flow:
    def __init__(self, code: CodeType) -> None:
        self.steps = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
        self.offsets = [it.offset for it in self.steps]
        self._events = [list(self._read_events(at)) for at in range(len(self.steps))]

    def head_at(self, offset: int) -> int:
        """Python copies the test of a `while` to its end, and only that copy is inside the loop."""
        now = self.steps[bisect_right(self.offsets, offset) - 1]
        alike = (at for at, it in enumerate(self.steps) if it.positions == now.positions)
        copies = [at for at in alike if self.steps[at].opname == now.opname]
        return next((at for at in copies if at in self.reaching(at)), copies[0])

    def after(self, at: int) -> list[int]:
        step, found = self.steps[at], []
        if step.opcode in dis.hasjrel:
            found.append(bisect_left(self.offsets, step.argval))
        if not step.opname.startswith(NO_NEXT) and at + 1 < len(self.steps):
            found.append(at + 1 + (self._kind(at + 1) == "FOR_ITER"))  # straight into its body
        return found

    def reaching(self, head: int) -> set[int]:
        """The instructions from which that one can be reached."""
        before: dict[int, list[int]] = {}
        for at in range(len(self.steps)):
            for later in self.after(at):
                before.setdefault(later, []).append(at)
        found, todo = set[int](), list(before.get(head, ()))
        while todo:
            if (at := todo.pop()) not in found:
                found.add(at)
                todo += before.get(at, ())
        return found

    def makes(self, inner: CodeType, head: int) -> bool:
        """Whether the loop at `head` makes a function of that code."""
        ways = self._stored_before(self.after(head), self.reaching(head), head)
        return any(self.steps[at].argval is inner for at in ways)

    def uses(self, starts: list[int], inside: set[int], head: int | None = None) -> Uses:
        uses, stored = Uses(), self._stored_before(starts, inside, head)
        # The loop's own variable, and what a trainer's functions usually call the step's number.
        counters = {"step", ".number", *(() if head is None else self._names(head + 1, True))}
        for at, names in stored.items():
            for name in self._names(at, is_store=False):
                uses.loaded.add(name)
                if name not in names:
                    uses.exposed.add(name)
                    self._classify(at, name, counters, uses)
        uses.timed = self._timed(sorted(stored))
        if head in stored:
            uses.derived |= stored[head] - uses.exposed
        return uses

    def _timed(self, places: list[int]) -> set[str]:
        """The names that are stored from nothing but clocks and arithmetic, or from such names."""
        timed = set[str]()
        for at in places:
            if self._kind(at).startswith("STORE_") and not self._kind(at - 1).startswith("STORE_"):
                earlier = range(at - 1, -1, -1)
                start = next((it for it in earlier if self._kind(it).startswith(ENDS_STATEMENT)), 0)
                calls = [it for it in range(start, at) if self._kind(it) == "CALL"]
                names = [name for it in range(start + 1, at) for name in self._names(it, False)]
                if all(map(self._calls_clock, calls)) and (calls or timed.intersection(names)):
                    stores = takewhile(lambda it: self._kind(it).startswith("STORE_"), count(at))
                    timed.update(name for it in stores for name in self._names(it, is_store=True))
        return timed

    def _calls_clock(self, call: int) -> bool:
        before = (it for it in range(call - 1, -1, -1) if self._kind(it) not in BEFORE_CALL)
        return bool(CLOCKS.intersection(self._names(next(before, 0), is_store=False)))

    def effect(
        self,
        of_operand: Callable[[str | CodeType], Effect],
        starts: list[int],
        inside: set[int],
        head: int | None = None,
    ) -> Effect:
        loads, stores = dict[int, set[str]](), dict[int, set[str]]()
        for at in inside:
            names, constant = self._names(at, is_store=False), self.steps[at].argval
            operands = [constant] if isinstance(constant, CodeType) else names
            effects = list(map(of_operand, operands))
            loads[at] = set(names).union(*(it.exposed for it in effects))
            stores[at] = set[str]().union(*(it.stored for it in effects))
        stored = self._stored_before(starts, inside, head, stores)
        exposed = frozenset[str]().union(*(loads[at] - names for at, names in stored.items()))
        ends = [names for at, names in stored.items() if self._kind(at).startswith("RETURN_")]
        return Effect(exposed, frozenset.intersection(*ends) if ends else frozenset())

    def _stored_before(
        self,
        starts: list[int],
        inside: set[int],
        head: int | None,
        by_calls: Mapping[int, set[str]] | None = None,
    ) -> dict[int, frozenset[str]]:
        """For each instruction that is reached, the names that every way to it has stored."""
        stored: dict[int, frozenset[str]] = {}
        todo = [(at, frozenset[str]()) for at in starts]
        while todo:
            at, names = todo.pop()
            if at in inside and (at not in stored or not stored[at] <= names):
                stored[at] = names = names & stored.get(at, names)
                names = names.union(
                    self._names(at, is_store=True), by_calls[at] if by_calls else ()
                )
                todo += [(later, names) for later in self.after(at) if at != head]
        return stored

    def _classify(self, at: int, name: str, counters: set[str], uses: Uses) -> None:
        if self._kind(at + 1) == "LOAD_CONST" and self._names(at + 1, is_store=False):
            return  # only one of its keys is used, which has a name of its own
        end = self._end_of_statement(at)
        is_indexed = (self._kind(end - 1), self._kind(end)) == ("SWAP", "STORE_SUBSCR")
        if is_indexed and not self._names(end, is_store=True):  # as in `counts[key] += 1`
            is_indexed = self._span(at)[0] == self._span(end)[0]
        else:
            is_indexed = False
        is_grown = GROWING.intersection(self._names(at + 1, is_store=False))
        if is_indexed or is_grown or name in self._names(end, is_store=True):
            uses.carried.add(name)
        for test in (it for it in range(at + 1, end) if self._holds(it, at)):
            if self._kind(test) == "CONTAINS_OP":
                uses.derived.add(name)
            elif self._kind(test) == "COMPARE_OP" and self.steps[test].argval in ORDERS:
                parts = [it for it in range(max(test - 32, 0), test) if self._holds(test, it)]
                is_arithmetic = not any(self._is_lookup(it) for it in parts)  # not `score(step)`
                names = {name for it in parts for name in self._names(it, is_store=False)}
                by_step = is_arithmetic and names & counters
                (uses.derived if by_step else uses.carried).add(name)

    def _is_lookup(self, at: int) -> bool:
        kind = self._kind(at)
        return kind.startswith(("CALL", "BINARY_SUBSCR")) or self.steps[at].argrepr == "[]"

    def _end_of_statement(self, at: int) -> int:
        later = range(at + 1, len(self.steps))
        return next((it for it in later if self._kind(it).startswith(ENDS_STATEMENT)), at)

    def _holds(self, outer: int, inner: int) -> bool:
        """Whether the source text of one instruction includes that of the other."""
        (low, high), (start, end) = self._span(outer), self._span(inner)
        return low <= start and end <= high

    def _span(self, at: int) -> tuple[tuple[int, int], tuple[int, int]]:
        first, last, start, end = (it or 0 for it in self.steps[at].positions or [0] * 4)
        return (first, start), (last, end)

    def _kind(self, at: int) -> str:
        return self.steps[at].opname if 0 <= at < len(self.steps) else ""

    def _names(self, at: int, is_store: bool) -> list[str]:
        events = self._events[at] if at < len(self._events) else ()
        return [name for name, stores in events if stores == is_store]

    def _read_events(self, at: int) -> Iterator[tuple[str, bool]]:
        """The names that one instruction uses, each with whether it stores it."""
        kind, value = self._kind(at), self.steps[at].argval
        is_reset = self._kind(at + 1).endswith(("_METHOD", "_ATTR")) and (
            f".{self.steps[at + 1].argval}" in RESETTING
        )
        if not kind.startswith(("LOAD_", "STORE_")) or kind.endswith("_AND_CLEAR"):
            return
        if any(it in kind for it in SCOPES):  # from Python 3.13, one may use two variables
            names = value if type(value) is tuple else (value,)
            verbs = [word for word in kind.split("_") if word in ("LOAD", "STORE")]
            for place, (name, verb) in enumerate(zip(names, verbs, strict=False), 1):
                yield name, verb == "STORE" or (is_reset and place == len(names))
        elif kind.endswith(("_METHOD", "_ATTR")):
            yield f".{value}", kind.startswith("STORE") or is_reset
        elif kind == "LOAD_CONST" and type(value) is str:
            following = self.steps[at + 1]
            if (
                following.opname in ("BINARY_SUBSCR", "COPY")
                or following.argrepr == "[]"
                or self.steps[at - 1].argval == "get"
            ):
                yield f".{value}", False
        elif kind == "STORE_SUBSCR":
            # In `it["key"] += 1` the key comes first, and then both are copied.
            keys = [at - 1] if self._kind(at - 1) != "SWAP" else self._keys_before(at)
            for key in (self.steps[it] for it in keys if self._kind(it) == "LOAD_CONST"):
                if type(key.argval) is str:
                    yield f".{key.argval}", True

    def _keys_before(self, at: int) -> list[int]:
        copies = (it for it in range(at, 0, -1) if self._kind(it) == self._kind(it + 1) == "COPY")
        return [next(copies, 0) - 1]
