"""Links that no measurement can tell apart, because whatever crosses one also crosses the others.

With only two leaves, a frame that goes up to a spine comes down the other leaf's cable. Agents then
rate one of the two as slow, which steers as well as the truth, but may name a healthy cable.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Iterator

import numpy as np

from timeweave.model.topology import Topology

MAX_LINKS = 64  # that are looked at, each in a pass over the topology


def twins_of(
    topology: Topology, names: Collection[str], claims: Iterable[np.ndarray]
) -> dict[str, list[str]]:
    """For those of these links that have any. `claims` are the links that each job may use."""
    if not names:
        return {}
    used, found = np.zeros(len(topology.tail), bool), {}
    for claim in claims:
        used[claim] = used[claim ^ 1] = True
    for name in list(names)[:MAX_LINKS]:
        tail, _, head = (topology.index.get(it, -1) for it in name.partition("->"))
        links = np.flatnonzero((topology.tail == tail) & (topology.head == head)).tolist()
        if len(links) == 1:
            link, among = links[0], used | ~used[links[0]]  # all of them, once its job has gone
            before = (it ^ 1 for it in _onward(topology, link ^ 1, among))
            if twins := [*before, *_onward(topology, link, among)]:
                found[name] = list(map(topology.link_name, twins))
    return found


def _onward(topology: Topology, first: int, among: np.ndarray) -> Iterator[int]:
    """The links after this one, through switches that have only one other cable."""
    link = first
    while (node := topology.head[link]) >= len(topology.hosts):
        others = set(np.flatnonzero(among & (topology.tail == node)).tolist()) - {link ^ 1}
        if len(others) != 1 or (link := others.pop()) == first:
            return
        yield link
