"""Tables with a row for each key, so that a round runs no Python for each host or flow."""

from __future__ import annotations

import numpy as np

# A key is the low bits of a flow's number, which is a hash, and then a host or a link.
FLOW_BITS, PART_BITS = 39, 24
PART_MASK = (1 << PART_BITS) - 1


def flow_key(flow: int) -> int:
    return flow % (1 << FLOW_BITS) << PART_BITS


def starts_of(sizes: np.ndarray) -> np.ndarray:
    """Where each of some runs begins, if they lie end to end."""
    return np.cumsum(sizes) - sizes


def distinct(values: np.ndarray) -> np.ndarray:
    """In order. For integers this is several times as quick as `np.unique`."""
    values = np.sort(values)
    return np.concatenate([values[:1], values[1:][values[1:] != values[:-1]]])


class Columns(dict[str, np.ndarray]):
    """Its rows are in the order of their keys, which are the column `key`."""

    def __init__(self, **blank: float) -> None:
        """Each keyword is a column, with the value that a new row has there."""
        super().__init__({name: np.full(0, value) for name, value in blank.items()})
        self["key"], self._blank = np.zeros(0, np.int64), blank

    @property
    def row_count(self) -> int:
        return len(self["key"])

    def rows_of(self, keys: np.ndarray) -> np.ndarray:
        """New keys get new rows, which moves the others."""
        known = self["key"]
        rows = known.searchsorted(keys)
        new = keys[known.take(rows, mode="clip") != keys] if len(known) else keys
        if not len(new):
            return rows
        self["key"] = np.sort(np.concatenate([known, distinct(new)]))
        places = self["key"].searchsorted(known)
        for name, value in self._blank.items():
            old, self[name] = self[name], np.full(self.row_count, value)
            self[name][places] = old
        return self["key"].searchsorted(keys)

    def keep(self, kept: np.ndarray) -> None:
        self.update({name: column[kept] for name, column in self.items()})
