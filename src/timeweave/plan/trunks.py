"""The route table's paths between given pairs of switches, listed by a kernel."""

from __future__ import annotations

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.forwarding import next_links
from timeweave.model.topology import Topology
from timeweave.plan.ragged import offsets_of


class Trunks(NamedTuple):
    """A pair's paths are adjacent, distinct, and in the order of their classes."""

    pair: np.ndarray  # of each path
    offsets: np.ndarray
    links: np.ndarray


def trunks_between(topology: Topology, first: np.ndarray, last: np.ndarray) -> Trunks:
    """From each `first` to its `last`, which must ascend. A switch has one empty path to itself."""
    hosts, none = len(topology.hosts), np.zeros(0, np.int64)
    head, found = topology.head - hosts, [(none, none, none)]
    starts = np.flatnonzero(np.diff(last, prepend=-1, append=-1)).tolist()
    for start, stop in pairwise(starts):
        table = next_links(topology, int(last[start]))
        pair, lengths, links = _trace(table, head, first[start:stop] - hosts, last[start] - hosts)
        found.append((start + pair, lengths, links))
    pair, lengths, links = map(np.concatenate, zip(*found, strict=True))
    return Trunks(pair, offsets_of(lengths), links)


def trunks_among(topology: Topology, firsts: np.ndarray, lasts: np.ndarray) -> Trunks:
    """Pair `k` leads from `firsts[k % len(firsts)]` to `lasts[k // len(firsts)]`."""
    return trunks_between(topology, np.tile(firsts, len(lasts)), np.repeat(lasts, len(firsts)))


@kernel
def _trace(
    table: np.ndarray, head: np.ndarray, firsts: np.ndarray, last: int
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    classes, switches = table.shape
    pair, lengths = np.empty((2, len(firsts) * classes), np.int64)
    links, count, used = np.empty(switches, np.int64), 0, 0
    for number, first in enumerate(firsts):
        own_count, own_used = count, used
        for row in table:
            if used + switches > len(links):
                links = np.concatenate((links, links))
            switch, length = first, 0
            while row[switch] >= 0:
                links[used + length] = row[switch]
                switch, length = head[row[switch]], length + 1
            is_new, at = switch == last, own_used
            for other in range(own_count, count):
                hop = 0
                while hop < length == lengths[other] and links[at + hop] == links[used + hop]:
                    hop += 1
                is_new &= not hop == length == lengths[other]
                at += lengths[other]
            if is_new:
                pair[count], lengths[count] = number, length
                count, used = count + 1, used + length
    return pair[:count], lengths[:count], links[:used].copy()
