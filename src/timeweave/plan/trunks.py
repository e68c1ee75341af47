"""The route table's paths between given pairs of switches, listed by a kernel."""

from __future__ import annotations

from itertools import pairwise
from math import gcd
from typing import NamedTuple

import numpy as np

from timeweave.kernel import kernel
from timeweave.model.forwarding import next_links
from timeweave.model.topology import Topology
from timeweave.plan.ragged import offsets_of

ALL_PATHS = 1 << 30


class Trunks(NamedTuple):
    """A pair's paths are adjacent, distinct, and in the order of their classes."""

    pair: np.ndarray  # of each path
    offsets: np.ndarray
    links: np.ndarray


def trunks_between(
    topology: Topology,
    first: np.ndarray,
    last: np.ndarray,
    usable: np.ndarray | None = None,
    most: int = ALL_PATHS,
) -> Trunks:
    """From each `first` to its `last`, which must ascend. A switch has one empty path to itself.

    Only paths of `usable` links are listed. A pair that has more than `most` gets a sample of them.
    """
    usable = np.ones(len(topology.head), bool) if usable is None else usable
    hosts, none = len(topology.hosts), np.zeros(0, np.int64)
    head, found = topology.head - hosts, [(none, none, none)]
    starts = np.flatnonzero(np.diff(last, prepend=-1, append=-1)).tolist()
    for start, stop in pairwise(starts):
        table = next_links(topology, int(last[start]))
        ends = first[start:stop] - hosts, last[start] - hosts
        pair, lengths, links = _trace(table, head, usable, *ends, most)
        found.append((start + pair, lengths, links))
    pair, lengths, links = map(np.concatenate, zip(*found, strict=True))
    return Trunks(pair, offsets_of(lengths), links)


def trunks_among(topology: Topology, firsts: np.ndarray, lasts: np.ndarray) -> Trunks:
    """Pair `k` leads from `firsts[k % len(firsts)]` to `lasts[k // len(firsts)]`."""
    return trunks_between(topology, np.tile(firsts, len(lasts)), np.repeat(lasts, len(firsts)))


@kernel
def _trace(
    table: np.ndarray,
    head: np.ndarray,
    usable: np.ndarray,
    firsts: np.ndarray,
    last: int,
    most: int,
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    classes, switches = table.shape
    pair, lengths, sums = np.empty((3, len(firsts) * min(classes, most)), np.int64)
    links, count, used = np.empty(switches + 4 * len(pair), np.int64), 0, 0
    samples, stride = most < classes, 1
    while samples and (stride < 0.38 * classes or gcd(stride, classes) > 1):
        stride += 1
    for number, first in enumerate(firsts):
        own_count = count
        row = ((first * 40503 + last) * 2654435761 >> 13) % classes if samples else classes - 1
        for _ in range(classes):
            row += stride if row + stride < classes else stride - classes
            if used + switches > len(links):
                links = np.concatenate((links, links))
            switch, length, total = first, 0, 0
            while table[row, switch] >= 0 and usable[table[row, switch]]:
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
            if count - own_count == most:
                break
    return pair[:count], lengths[:count], links[:used]
