"""What a rank does with its own rows, before a step and after it."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.client.arguments import dtype_name
from timeweave.protocol.sums import StandardFloats
from timeweave.pump.library import native
from timeweave.pump.tables import TYPES


class Grouping(NamedTuple):
    """Rows grouped by expert: for each, the received row that it repeats, and which choice."""

    row: np.ndarray
    choice: np.ndarray

    @staticmethod
    def of(ids: np.ndarray) -> Grouping:
        chosen = np.flatnonzero(ids >= 0)
        experts = ids.reshape(-1)[chosen]
        experts = experts.astype(np.min_scalar_type(experts.max(initial=0)))  # for a radix sort
        return Grouping(*np.divmod(chosen[experts.argsort(kind="stable")], ids.shape[1]))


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
                sides[:, span] = np.ascontiguousarray(given).view(np.uint8)
        return packed

    def unpack(self, buffer: np.ndarray, count: int) -> dict[str, np.ndarray]:
        """The `rows` where they lie, and a copy of each side."""
        sides = buffer[count * self.row_bytes :].reshape(count, self.side_bytes)
        spans = self._spans.items()
        got = {name: sides[:, span].copy().view(self._sides[name][0].dtype) for name, span in spans}
        return got | {"rows": as_rows(buffer, count, self._xs[0])}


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
        places = 2 * order.astype(np.uint32)
        places[:-1] += np.diff(grouping.row[order]) == 0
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
