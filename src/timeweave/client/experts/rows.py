"""What a rank does with its own rows, before a step and after it."""

from __future__ import annotations

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from timeweave.client.buffers.arguments import dtype_name
from timeweave.protocol.sums import StandardFloats
from timeweave.pump.library import native
from timeweave.pump.tables import TYPES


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


class Terms(NamedTuple):
    """What comes back for a rank's tokens if no host sums: a row for each token and rank."""

    counts: np.ndarray  # from each rank
    tokens: np.ndarray  # of each row; they come by rank, and then by token

    @staticmethod
    def of(targets: np.ndarray, size: int) -> Terms:
        """`targets` has the rank of each choice of each token, or `size` for none."""
        span = max(len(targets), 1)
        pairs = targets.astype(np.int64) * span + np.arange(len(targets))[:, None]
        ranks, tokens = np.divmod(np.unique(pairs[targets < size]), span)
        return Terms(np.bincount(ranks, minlength=size), tokens)

    def sum(self, rows: np.ndarray, token_count: int, order: Sequence[int]) -> np.ndarray:
        """Each token's rows, added in this order of their ranks and rounded once."""
        taken = reordered(self.counts, order)
        taken = taken[self.tokens[taken].argsort(kind="stable")]
        return add_rows(rows, taken, self.tokens[taken], token_count)


def add_rows(rows: np.ndarray, taken: np.ndarray, tokens: np.ndarray, count: int) -> np.ndarray:
    """For each of `count` tokens, the sum of the rows that are `taken` for it. `tokens` ascend."""
    places = _places(taken, tokens)
    sums = np.empty((len(places) - np.count_nonzero(places & 1), rows.shape[1]), rows.dtype)
    _weigh(sums, rows, None, places)
    if len(sums) == count:
        return sums
    whole = np.zeros((count, rows.shape[1]), rows.dtype)
    whole[np.unique(tokens)] = sums
    return whole


def reordered(counts: np.ndarray, order: Sequence[int]) -> np.ndarray:
    """The rows of consecutive blocks with these lengths, when the blocks are taken in `order`."""
    if not order:
        return np.arange(counts.sum())
    return np.argsort(order).repeat(counts).argsort(kind="stable")


class Packing:
    """A row's *side* is its weights, scales and ids. A dispatch's output has rows, then sides."""

    def __init__(self, xs: list[np.ndarray], sides: dict[str, list[np.ndarray]]) -> None:
        self._xs, self._sides, self._spans, end = xs, sides, {}, 0
        for name, (side, *_) in sides.items():
            self._spans[name] = slice(end, end := end + side.shape[1] * side.itemsize)
        self.row_bytes, self.side_bytes = xs[0].shape[1] * xs[0].itemsize, end
        self.whole_bytes = self.row_bytes + end

    def sides(self) -> list[np.ndarray]:
        """Of each rank's own tokens."""
        packed = [np.empty((len(x), self.side_bytes), np.uint8) for x in self._xs]
        for name, span in self._spans.items():
            for sides, given in zip(packed, self._sides[name], strict=True):
                _as_records(sides[:, span])[...] = _as_records(np.ascontiguousarray(given))
        return packed

    def unpack(self, buffer: np.ndarray, count: int) -> dict[str, np.ndarray]:
        """The `rows` where they lie, and a copy of each side."""
        sides = buffer[count * self.row_bytes :].reshape(count, self.side_bytes)
        return self._split(sides) | {"rows": as_rows(buffer, count, self._xs[0])}

    def select(self, lines: np.ndarray, places: np.ndarray) -> dict[str, np.ndarray]:
        """`unpack` for some of these lines, each of which has a row and then its side."""
        rows = lines[places, : self.row_bytes].view(self._xs[0].dtype)
        return self._split(lines[places, self.row_bytes :]) | {"rows": rows}

    def _split(self, sides: np.ndarray) -> dict[str, np.ndarray]:
        return {
            name: _as_records(sides[:, span]).copy().view(self._sides[name][0].dtype)
            for name, span in self._spans.items()
        }


def _as_records(matrix: np.ndarray) -> np.ndarray:
    """With one element for each row, since numpy is slow to copy short rows."""
    return matrix.view(_record(matrix.shape[1] * matrix.itemsize))


@lru_cache(64)
def _record(length: int) -> np.dtype:
    return np.dtype(f"V{length}")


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
        native.pump_weigh(
            TYPES.index(dtype_name(results.dtype)),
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
