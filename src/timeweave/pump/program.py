"""Builds a program: what one host sends, receives, copies and sums in one step."""

from __future__ import annotations

import ctypes
import weakref
from math import inf
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from timeweave.errors import TimeweaveError
from timeweave.pump.library import Arithmetic, Totals, address_of, native, require_memory
from timeweave.pump.tables import COPY, OPS, RECEIVE, ROW, SEGMENT, SPAN, TIE, TYPES

_BLANK = np.zeros((), ROW)
_BLANK["target"], _BLANK["count"], _BLANK["partial"], _BLANK["addend"] = -1, 1, -1, -1
_WHOLE_ROW = np.dtype(f"V{ROW.itemsize}")  # numpy copies a record field by field, and this at once
_TAKEN = {"partial", "addend"}  # the columns that name other rows
_NONE = np.zeros(0, np.int64)
_NO_PLACES = np.zeros(0, np.uint32)


class Builder:
    """Segments and rows are added in batches, as columns that broadcast, and in any order."""

    def __init__(self, buffer_count: int, dtype: str = "", op: str = "sum", ranks: int = 1) -> None:
        """With a `dtype`, sends and folds are sums, and an average is over `ranks`."""
        self._buffer_count = buffer_count
        self._arithmetic = Arithmetic(TYPES.index(dtype), OPS.index(op), ranks)
        self._segments = [np.zeros(0, SEGMENT)]
        self._batches: list[tuple[int, np.ndarray, dict[str, Any]]] = []  # kind, numbers, columns
        self._orders = [np.zeros((0, 2), np.int32)]
        self._space_bytes = self.row_count = 0
        self._ties: tuple[np.ndarray, np.ndarray, np.ndarray] | None = None

    def segments(self, buffer: ArrayLike, offset: ArrayLike, length: ArrayLike) -> int:
        """Extend the space by these parts of buffers, in C order. Returns where they start."""
        table = np.empty(np.broadcast(buffer, offset, length).shape, SEGMENT)
        table["buffer"], table["offset"], table["length"] = buffer, offset, length
        self._segments.append(table.ravel())
        start = self._space_bytes
        self._space_bytes += int(table["length"].sum())
        return start

    def rows(self, kind: int, length: ArrayLike, **columns: ArrayLike) -> np.ndarray:
        """Add one row for each length. Returns their numbers.

        A row waits for its `partial` and its `addend`.
        """
        numbers = np.arange(self.row_count, self.row_count + np.size(length))
        self._batches.append((kind, numbers, columns | {"kind": kind, "length": length}))
        self.row_count += len(numbers)
        for name in _TAKEN & columns.keys():
            taken = np.broadcast_to(columns[name], numbers.shape)
            self.order(taken[taken >= 0], numbers[taken >= 0])
        return numbers

    def order(self, before: ArrayLike, after: ArrayLike) -> None:
        """Make rows wait for others; for a send, until it is acknowledged."""
        self._orders.append(np.stack(np.broadcast_arrays(before, after), axis=-1).reshape(-1, 2))

    def tie(self, sends: np.ndarray, ties: np.ndarray, spans: np.ndarray) -> None:
        """Give these sends a TIE each, whose rows are numbered as `rows` returned them."""
        self._ties = (sends, ties, spans) if len(sends) else None

    def build(self) -> Program:
        """Each column is written once, into its final place: a row is large, and they are many."""
        due_s, numbers = np.zeros(self.row_count), [[_NONE], [_NONE], [_NONE]]
        for kind, own, columns in self._batches:
            numbers[min(kind, COPY)].append(own)
            due_s[own] = columns.get("due_s", 0)
        sends, receives, rest = map(np.concatenate, numbers)
        turns, due_s[sends] = _by_time(due_s[sends])
        added = np.concatenate([sends[turns], receives, rest[_by_time(due_s[rest])[0]]])
        place = np.full(len(added) + 1, -1)
        place[added] = np.arange(len(added))
        rows = _BLANK.view(_WHOLE_ROW).repeat(len(added)).view(ROW)
        for kind, own, columns in self._batches:
            at: Any = place[own]
            if kind == RECEIVE and len(at):  # they keep their order
                at = slice(at[0], at[-1] + 1)
            for name, column in (columns | {"due_s": due_s[own]}).items():
                rows[name][at] = place[column] if name in _TAKEN else column
        orders = place[np.concatenate(self._orders)].astype(np.int32)
        orders = orders[np.argsort(orders[:, 0], kind="stable")]
        segments = np.concatenate(self._segments)
        program = Program(rows, segments, orders, self._buffer_count, self._arithmetic, turns)
        if self._ties:
            tied, given, spans = self._ties
            ties = np.full(len(sends), -1, TIE)
            ties[place[tied]] = given
            ties["leader"], ties["next"] = place[ties["leader"]], place[ties["next"]]
            program.tie(ties, spans)
        return program


def _by_time(due_s: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Their stable order, once they are rounded; and the rounded times.

    Each one's number goes in the bits that the rounding frees, since a plain sort is ten times as
    fast as a stable one. Floats that are not negative sort as their bits do.
    """
    low_bits = (1 << len(due_s).bit_length()) - 1
    rounded = np.abs(np.maximum(due_s, 0)).view(np.int64) & ~low_bits
    return np.sort(rounded | np.arange(len(due_s))) & low_bits, rounded.view(np.float64)


class Program:
    """Checked tables, which any number of runs may replay."""

    def __init__(
        self,
        rows: np.ndarray,
        segments: np.ndarray,
        orders: np.ndarray,
        buffer_count: int,
        arithmetic: Arithmetic,
        added: np.ndarray | None = None,
        places: np.ndarray = _NO_PLACES,  # of a program of tokens
    ) -> None:
        self.rows, self.buffer_count = rows, buffer_count
        tables = rows, segments, orders, places
        given: list[int] = []
        self.nbytes = 0
        for table in tables:
            given += address_of(table) if len(table) else 0, len(table)
            self.nbytes += 2 * table.nbytes
        require_memory(len(rows) + len(segments))
        self.address = native.pump_program(*given, buffer_count, arithmetic)
        if not self.address:
            raise TimeweaveError("a step's tables are inconsistent")
        weakref.finalize(self, _free, self.address, tables).atexit = False
        native.pump_totals(self.address, ctypes.byref(totals := Totals()))
        self.sent_bytes, self.received_bytes = totals.sent_bytes, totals.received_bytes
        self.sends = rows[: totals.sends]
        self.send_lengths = self.sends["length"].copy()  # which may outlive the tables
        self.added = added  # each send's turn among those added; None if that is their order
        self.ties: np.ndarray | None = None

    def tie(self, ties: np.ndarray, spans: np.ndarray) -> None:
        ties, spans = np.ascontiguousarray(ties, TIE), np.ascontiguousarray(spans, SPAN)
        if len(ties) != len(self.sends) or not native.pump_program_ties(
            self.address, ties.ctypes.data, spans.ctypes.data, len(spans)
        ):
            raise TimeweaveError("a step's ties are inconsistent")
        self.ties, self._spans = ties, spans
        self.nbytes += ties.nbytes

    def due_after(self, sent_bytes: int) -> float:
        """The time of the first send that goes beyond so many bytes; infinite if none does."""
        if self.sent_bytes <= sent_bytes:
            return inf
        first = np.searchsorted(np.cumsum(self.send_lengths, dtype=np.int64), sent_bytes, "right")
        return float(self.sends["due_s"][first])


def _free(address: int, _tables: object) -> None:
    native.pump_program_free(address)
