"""A *short* dispatch or combine, whose rows travel in a plain collective with no counts.

A step of tokens costs each agent about a millisecond of Python, to lay out trees that a few rows
cannot gain by. So a short dispatch gathers all rows on every rank, which keeps those that it wants.
A short combine gives each pair of ranks a place for every token, and adds the terms in order.
Both repeat one shape from call to call, so their programs are kept, and agents run them in C.
"""

from __future__ import annotations

SHORT_BYTES = 64 << 10  # of a rank's larger buffer: a port of 1 Gb/s takes half a millisecond
MOST_RANKS = 64  # beyond which a frame for each pair costs more than the trees' layout


def is_short(size: int, most_tokens: int, row_bytes: int) -> bool:
    """`most_tokens` are those of the rank that has most."""
    return size <= MOST_RANKS and size * most_tokens * row_bytes <= SHORT_BYTES
