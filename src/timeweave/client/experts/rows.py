"""What a rank does with its own rows, before a step and after it."""

from __future__ import annotations

import ctypes
from collections.abc import Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from timeweave.client.buffers.arguments import dtype_name
from timeweave.client.experts.library import native
from timeweave.protocol.sums import StandardFloats
from timeweave.pump.library import native as pump
from timeweave.pump.tables import TYPES

Kind = tuple[int, np.dtype]  # of a part's rows: their width, which is 0 if it is absent, and type
Teams = tuple[tuple[int, ...], ...]  # all ranks, each once

ABSENT = np.empty((0, 0), np.uint8)
_WEIGH = ctypes.cast(pump.pump_weigh, ctypes.c_void_p)


class Grouping(NamedTuple):
    """Rows grouped by expert: for each, the received row that it repeats, and which choice.

    Rows that are only in another order keep all their choices.
    """

    row: np.ndarray
    choice: np.ndarray | slice = slice(None)
    padding: np.ndarray | None = None  # the rows that only fill up an expert's; they repeat row 0

    @staticmethod
    def of(ids: np.ndarray) -> Grouping:
        chosen = np.flatnonzero(ids >= 0)
        experts = ids.reshape(-1)[chosen]
        experts = experts.astype(np.min_scalar_type(experts.max(initial=0)))  # for a radix sort
        return Grouping(*np.divmod(chosen[experts.argsort(kind="stable")], ids.shape[1]))

    def padded(self, counts: np.ndarray, alignment: int) -> Grouping:
        """With a multiple of `alignment` rows for each expert, given how many each has now."""
        ends = counts.cumsum().repeat(-counts % alignment)
        row, choice = (np.insert(np.asarray(each), ends, 0) for each in (self.row, self.choice))
        return Grouping(row, choice, ends + np.arange(len(ends)))

    def pick(self, sides: np.ndarray, blank: int) -> np.ndarray:
        """Each row's own id or weight, of those that came with the received rows."""
        picked = sides[self.row, self.choice]
        if self.padding is not None:
            picked[self.padding] = blank
        return picked


def add_terms(
    sums: np.ndarray,
    terms: np.ndarray,
    targets: np.ndarray,
    turns: np.ndarray,
    starts: np.ndarray,
    is_spread: bool,
) -> None:
    """Each token's terms from its `targets`, added as `turns_of` has said.

    Each rank's terms begin at its row in `starts`. If they are spread, every token has a row there.
    For teams, `terms` must end with a spare row for each of a token's choices.
    """
    native.add_terms(
        _WEIGH, _type_number(terms.dtype), sums, terms, targets, turns, starts, is_spread
    )


@lru_cache(256)
def turns_of(teams: Teams, rank: int) -> np.ndarray:
    """For a token of this rank. As a host does, it adds its own team's terms, then others' sums."""
    teams = tuple(sorted(teams, key=lambda team: rank not in team))
    numbers = np.arange(len(teams)).repeat([*map(len, teams)])
    turns = np.argsort(np.concatenate(teams))
    return np.column_stack([turns, numbers[turns]]).astype(np.int64)


@lru_cache(64)
def _type_number(dtype: np.dtype) -> int:
    return TYPES.index(dtype_name(dtype))


def reordered(counts: np.ndarray, order: Sequence[int]) -> np.ndarray:
    """The rows of consecutive blocks with these lengths, when the blocks are taken in `order`."""
    if not order:
        return np.arange(counts.sum())
    return np.argsort(order).repeat(counts).argsort(kind="stable")


class Packing:
    """A row's *side* is its weights, scales and ids. A dispatch's output has rows, then sides."""

    def __init__(self, rows: Kind, weights: Kind, scales: Kind, ids: Kind) -> None:
        """`ids` are as they travel."""
        self._kinds = rows, weights, scales
        self.row_bytes, *sides = (width * it.itemsize for width, it in (*self._kinds, ids))
        self.side_bytes = sum(sides)
        self.whole_bytes = self.row_bytes + self.side_bytes

    def sides(self, weights: np.ndarray, scales: np.ndarray, ids: np.ndarray) -> np.ndarray:
        """Of one rank's own tokens."""
        sides = np.empty((max(len(weights), len(scales), len(ids)), self.side_bytes), np.uint8)
        native.pack(sides, weights, scales, ids, ids.dtype.kind == "i")
        return sides

    def lines(self, rows: np.ndarray, sides: np.ndarray, count: int) -> np.ndarray:
        """So many lines, of which the first have a row and then its side."""
        lines = np.zeros((count, self.whole_bytes), np.uint8)
        native.pack(lines, rows, sides, ABSENT, False)
        return lines

    def unpack(
        self, got: np.ndarray, places: np.ndarray | int, ids: np.ndarray, *owner: Any
    ) -> list[np.ndarray]:
        """The rows, weights and scales in a step's output. It fills `ids`, for `owner`.

        That has so many rows, which stay where they lie, or else has lines at these `places`.
        `owner` is the rank of each expert, and then the one that has got them.
        """
        (width, dtype), weights, scales = self._kinds
        if isinstance(places, int):
            count, end = places, places * self.row_bytes
            rows, copied, places = got[:end].view(dtype).reshape(count, width), ABSENT, ABSENT
            got = got[end:].reshape(count, self.side_bytes)
        else:
            rows = copied = np.empty((count := len(places), width), dtype)
        sides = np.empty((count, weights[0]), weights[1]), np.empty((count, scales[0]), scales[1])
        native.unpack(got, places, copied, *sides, ids, *owner)
        return [rows, *sides]


def sum_type(dtype: np.dtype) -> np.dtype:
    return np.dtype(np.float32) if dtype.kind not in "iu" and dtype.itemsize == 2 else dtype


def contribute(
    out: np.ndarray, results: np.ndarray, weights: np.ndarray | None, grouping: Grouping | None
) -> None:
    """One term for each row that a rank received, rounded once, to the type of `out`.

    It is the weighted sum of that row's results, in the order of their experts.
    `out` is contiguous.
    """
    if grouping is None:
        places = np.arange(0, 2 * len(results), 2, dtype=np.uint32)
    else:
        order = grouping.row.argsort(kind="stable")
        if grouping.padding is not None:
            order = order[np.isin(order, grouping.padding, invert=True)]
        places = _places(order, grouping.row[order])
    _weigh(out, results, weights, places)


def _places(terms: np.ndarray, sums: np.ndarray) -> np.ndarray:
    """As the pump lists terms: twice each one's row, plus 1 if the next is of the same sum."""
    places = 2 * terms.astype(np.uint32)
    places[:-1] += sums[1:] == sums[:-1]
    return places


def _weigh(
    out: np.ndarray, results: np.ndarray, weights: np.ndarray | None, places: np.ndarray
) -> None:
    if results.strides[1] != results.itemsize:
        results = np.ascontiguousarray(results)
    with StandardFloats():
        if weights is not None:
            weights = np.ascontiguousarray(weights, sum_type(results.dtype))
        pump.pump_weigh(
            _type_number(results.dtype),
            out.dtype != results.dtype,
            results.shape[1],
            places.ctypes.data,
            len(places),
            results.ctypes.data,
            results.strides[0],
            None if weights is None else weights.ctypes.data,
            out.ctypes.data,
        )


def as_rows(flat: np.ndarray, count: int, like: np.ndarray) -> np.ndarray:
    """The first bytes of `flat`, as rows of the same type and width as `like`'s."""
    width = like.shape[1]
    return flat[: count * width * like.itemsize].view(like.dtype).reshape(count, width)
