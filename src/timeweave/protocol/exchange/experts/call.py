"""A dispatch or a combine as one host sees it."""

from __future__ import annotations

from collections.abc import Sequence
from functools import lru_cache

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from timeweave.model.documents import require
from timeweave.model.experts import Experts
from timeweave.model.routing import BY_HOST, Routing

_KEY = "all-to-all of tokens "
LEAST_ROW_BYTES = 256  # a smaller row costs a host about as much, and is planned for as this


class TokenCall:
    """A dispatch, or with a `dtype` a combine. Raises InputError if its routing is malformed."""

    def __init__(
        self,
        words: Sequence[np.ndarray],
        firsts: Sequence[int],
        lengths: Sequence[int],
        dtype: str = "",
        label: str = "",
        op: str = "",
    ) -> None:
        """Each of the host's ranks gives words: the first rank's start with the routing, and the
        rest are its own tokens' sides. `lengths` are those of the inputs, and then of the outputs.
        """
        self.firsts, self.lengths, self.dtype = firsts, lengths, dtype
        self.is_by_host = op == BY_HOST
        self.salt = xxh3_64_intdigest(label.encode()) >> 1  # it names the step of the routing
        routing = self.routing = Routing(words[0], firsts[-1])
        self.sides = [each.view(np.uint8).data for each in (words[0][routing.length :], *words[1:])]
        self.whole_bytes = routing.row_bytes + routing.side_bytes
        require(
            not (dtype and routing.side_bytes),
            "the tokens' routing is malformed: sums have no sides",
        )
        self.size = routing.total * self.whole_bytes // firsts[-1]  # of a mean rank
        # No host sends more, under any rule: a relay passes a token to fewer hosts than it chose.
        self.most_bytes = routing.busiest * routing.top_k * self.whole_bytes
        self.cost_bytes = (
            sum(lengths) // routing.row_bytes * max(routing.row_bytes, LEAST_ROW_BYTES)
        )
        tokens = -(-routing.total // firsts[-1])
        self.key = key_of(routing.experts, routing.top_k, tokens, routing.row_bytes)


@lru_cache(64)
def key_of(count: int, top_k: int, tokens: int, row_bytes: int) -> str:
    """Names the calls that share a schedule. A dispatch and its combine usually do."""
    sizes = max(tokens, 1), max(row_bytes, LEAST_ROW_BYTES)
    tokens, row_bytes = (1 << (size - 1).bit_length() for size in sizes)
    return _KEY + msgspec.json.encode(Experts(count, min(top_k, count), tokens, row_bytes)).decode()


def experts_in(key: str) -> Experts | None:
    """What to plan for, if this is a TokenCall's key."""
    return msgspec.json.decode(key[len(_KEY) :], type=Experts) if key.startswith(_KEY) else None
