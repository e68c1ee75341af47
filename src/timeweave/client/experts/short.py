"""A *short* dispatch or combine, whose rows travel in a plain collective with no counts.

A step of tokens costs each agent about a millisecond of Python, to lay out trees that a few rows
cannot gain by. So a short dispatch gathers all rows on every rank, which keeps those that it wants.
A short combine gives each pair of ranks a place for every token, and adds the terms in rank order.
Both repeat one shape from call to call, so their programs are kept, and agents run them in C.
"""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from timeweave.client.experts.rows import Packing, add_rows

SHORT_BYTES = 64 << 10  # of a rank's larger buffer: a port of 1 Gb/s takes half a millisecond
MOST_RANKS = 64  # beyond which a frame for each pair costs more than the trees' layout

Arrays = list[np.ndarray]


def is_short(size: int, most_tokens: int, row_bytes: int) -> bool:
    """`most_tokens` are those of the rank that has most."""
    return size <= MOST_RANKS and size * most_tokens * row_bytes <= SHORT_BYTES


def wanted(targets: np.ndarray, rank: int) -> np.ndarray:
    """The places of the tokens that chose `rank`. `targets` has an equal room for each rank's."""
    return np.flatnonzero((targets == rank).any(axis=1))


def gathered(packing: Packing, rows: Arrays, sides: Arrays, most: int) -> Arrays:
    """Each own rank's block of a dispatch: a line for each token, with its row and its side."""
    blocks = [np.zeros((most, packing.whole_bytes), np.uint8) for _ in rows]
    for block, own, side in zip(blocks, rows, sides, strict=True):
        block[: len(own), : packing.row_bytes] = np.ascontiguousarray(own).view(np.uint8)
        block[: len(own), packing.row_bytes :] = side
    return blocks


def spread(terms: np.ndarray, places: np.ndarray, room: int) -> np.ndarray:
    """A rank's input to a combine, with each term where its token was in the dispatch."""
    block = np.zeros((room, terms.shape[1]), terms.dtype)
    block[places] = terms
    return block


def summed(terms: np.ndarray, targets: np.ndarray, size: int, order: Sequence[int]) -> np.ndarray:
    """Each own token's terms, added in `order` or else in rank order. `targets` are its ranks."""
    chosen = np.zeros((len(targets), size + 1), bool)
    chosen[np.arange(len(targets))[:, None], targets] = True
    tokens, ranks = (chosen[:, order] if order else chosen[:, :size]).nonzero()
    ranks = np.array(order)[ranks] if order else ranks
    return add_rows(terms, ranks * (len(terms) // size) + tokens, tokens, len(targets))
