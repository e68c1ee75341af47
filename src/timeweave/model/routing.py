"""What a host must know of where one dispatch's tokens go, as a rank hands it to its agent."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import cache
from typing import Literal

import numpy as np

from timeweave.model.documents import require
from timeweave.model.experts import MAX_EXPERTS, MAX_TOP_K

TokenKind = Literal["dispatch", "combine"]

MAX_ROW_BYTES = 4 << 20  # a row is never split between frames
MAX_TOKENS = 1 << 28  # of all ranks together
MAX_RANKS = 65_535
TARGET = np.dtype(np.uint16)  # a rank, or the number of ranks for none
NO_TOKEN = 1 << 31  # a record with this bit in its number is skipped
ROUTED_AT = ", routed at step "  # in a call's label, before the number that tells handles apart
BY_HOST = "by host"  # the op of a combine that passes no relay, so that no rule changes its bits
_HEAD = 6


@cache
def record_type(top_k: int) -> np.dtype:
    return np.dtype([("number", np.uint32), ("targets", TARGET, (top_k,))])


class Routing:
    """Tokens are numbered through the ranks in order.

    `records` ascend. They have each token that starts on the host or that its ranks want, and may
    have others. All else is the same on every host.
    """

    def __init__(self, words: np.ndarray, ranks: int) -> None:
        """Raises InputError. Only `records` stays in `words`, which another process may change."""
        problem, head = "the tokens' routing is malformed", words[: _HEAD + ranks].tolist()
        require(len(head) == _HEAD + ranks and min(head) >= 0 and ranks <= MAX_RANKS, problem)
        self.row_bytes, self.side_bytes, self.experts, self.top_k, *rest = head
        self.busiest, count, *self.tokens = rest  # see `busiest_host`; the last goes by rank
        require(0 < self.experts <= MAX_EXPERTS and 0 < self.top_k <= MAX_TOP_K, problem)
        require(0 < self.row_bytes <= MAX_ROW_BYTES - self.side_bytes, problem)
        kind, self.total = record_type(self.top_k), sum(self.tokens)
        self.length = len(head) + -(-count * kind.itemsize // 8)  # in words
        require(self.length <= len(words) and self.total <= MAX_TOKENS, problem)
        self._words, self.records = words, np.frombuffer(words.data, kind, count, 8 * len(head))

    @staticmethod
    def blank(
        experts: int,
        top_k: int,
        busiest: int,
        tokens: list[int],
        count: int,
        empty: Callable[[int, np.dtype], np.ndarray] = np.empty,
    ) -> Routing:
        """With room for so many records, in memory from `empty`."""
        head = [1, 0, experts, top_k, busiest, count, *tokens]
        words = empty(len(head) + -(-count * record_type(top_k).itemsize // 8), np.dtype(np.int64))
        words[: len(head)] = head
        return Routing(words, len(tokens))

    def encode(self, row_bytes: int, side_bytes: int) -> np.ndarray:
        """Its own words, with the size of a row and of what travels beside it."""
        self._words[:2] = row_bytes, side_bytes
        return self._words


def busiest_host(wants: np.ndarray, firsts: Sequence[int]) -> int:
    """The most tokens that one host sends and gets, given how many each rank has for each host.

    In a combine it waits for no more sums than that, on average.
    """
    sent = np.add.reduceat(wants.sum(axis=1), firsts[:-1])
    return int((sent + wants.sum(axis=0)).max())
