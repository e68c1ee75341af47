"""The route table's paths between given pairs of switches, listed by a kernel."""

from __future__ import annotations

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


def trunks_among(topology: Topology, firsts: np.ndarray, lasts: np.ndarray) -> Trunks:
    """Pair `k` leads from `firsts[k % len(firsts)]` to `lasts[k // len(firsts)]`.

    A switch has one empty path to itself.
    """
    hosts, none = len(topology.hosts), np.zeros(0, np.int64)
    head, found = topology.head - hosts, [(none, none, none)]
    for number, last in enumerate(lasts.tolist()):
        table = next_links(topology, last)
        pair, lengths, links = _trace(table, head, firsts.astype(np.int64) - hosts, last - hosts)
        found.append((number * len(firsts) + pair, lengths, links))
    pair, lengths, links = map(np.concatenate, zip(*found, strict=True))
    return Trunks(pair, offsets_of(lengths), links)


@kernel
def _trace(
    table: np.ndarray,
    head: np.ndarray,
    firsts: np.ndarray,
    last: int,
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    classes, switches = table.shape
    pair, lengths, sums = np.empty((3, len(firsts) * classes), np.int64)
    links, count, used = np.empty(switches + 4 * len(pair), np.int64), 0, 0
    for number, first in enumerate(firsts):
        own_count = count
        for row in range(classes):
            if used + switches > len(links):
                links = np.concatenate((links, links))
            switch, length, total = first, 0, 0
            while table[row, switch] >= 0:
                link = links[used + length] = table[row, switch]
                switch, length, total = head[link], length + 1, total * 1000003 + link
            is_new, alike = switch == last, 0
            for other in range(own_count, count):
                alike += sums[other] == total
            at = used
            for other in range(count - 1, own_count - 1 if alike else count, -1):
                at, hop = at - lengths[other], 0
                while hop < length == lengths[other] and links[at + hop] == links[used + hop]:
                    hop += 1
                is_new &= not hop == length == lengths[other]
            if is_new:
                pair[count], lengths[count], sums[count] = number, length, total
                count, used = count + 1, used + length
    return pair[:count], lengths[:count], links[:used]
