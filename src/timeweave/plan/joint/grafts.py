"""Changes the trees of shards, a hop or two at a time, wherever the links' prices favour that.

A shard's grains are shared among a few *strands*, each with a tree of its own. A pair carries the
grains of all the strands that have it as a hop. Beside its own hosts, a call has a few seats for
*guests*: other hosts, which copy or sum for it. A guest is in a tree only while it passes bytes on.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner, kernel
from timeweave.model.graph import NO_LINK
from timeweave.plan.joint.balance import UP, Flow, Pairs, Prices, add, cheapest, cost_of, step_bytes
from timeweave.plan.joint.tuning import GRAFT_GAIN, GRAFT_TRIES, STRANDS
from timeweave.plan.joint.ways import Ways

Hops = tuple[int, int, int]  # pairs of one call, or -1


class Forest(NamedTuple):
    """By call, and then for all calls end to end. An all-to-all has no shards."""

    members: np.ndarray
    hosts: np.ndarray  # with its guests, which come last
    first_pair: np.ndarray  # its pairs are `[outer host, inner host]`, by position
    first_strand: np.ndarray
    first_parent: np.ndarray
    most_hops: np.ndarray  # from a root
    passes_on: np.ndarray  # [call, host]: whether it may
    grains: np.ndarray  # [root, strand]
    parent: (
        np.ndarray
    )  # [root, strand, host]: the next host towards the root, or -1 for an idle guest


class _Call(NamedTuple):
    first_pair: int
    members: int
    hosts: int
    passes_on: np.ndarray
    cheap: np.ndarray  # by pair of the call: about the price of its cheapest route
    is_hot: np.ndarray
    rows: np.ndarray  # for the links that a move leaves, and those that it takes


@kernel
def regraft(
    forest: Forest,
    ways: Ways,
    pairs: Pairs,
    flow: Flow,
    prices: Prices,
    order: np.ndarray,
    turn: int,
) -> int:
    """One pass over these calls. Returns its work."""
    most, work = forest.hosts.max(), 0
    cheap, is_hot = np.zeros(most**2), np.zeros(most**2, np.bool_)
    rows = np.zeros((2, 3 * flow.routes.shape[2] + 1), np.int32)
    hops, heights = np.zeros(most, np.int64), np.zeros(most, np.int64)
    for number in order:
        count, first = forest.hosts[number], forest.first_parent[number]
        call = _Call(
            forest.first_pair[number],
            forest.members[number],
            count,
            forest.passes_on[number],
            cheap,
            is_hot,
            rows,
        )
        for pair in range(count**2):
            _appraise(call, pair, ways, flow, prices, turn)
        for step in range(call.members):
            root = (step + 7 * turn) % call.members
            grains = forest.grains[forest.first_strand[number] + root * STRANDS :][:STRANDS]
            trees = forest.parent[first + root * STRANDS * count :][: STRANDS * count]
            for strand in range(STRANDS):
                if grains[strand]:
                    shard = grains, trees, strand, forest.most_hops[number], hops, heights
                    work += _improve(call, *shard, ways, pairs, flow, prices, turn)
            _merge_twins(grains, trees, count)
        work += 16 * count**2
    return work


@inner
def _appraise(call: _Call, own: int, ways: Ways, flow: Flow, prices: Prices, turn: int) -> None:
    """A pair that carries nothing keeps the route that it would take in its first slot."""
    pair, least, is_hot = call.first_pair + own, np.inf, False
    routes = flow.routes[pair]
    for slot in range(len(routes)):
        if flow.grains[pair, slot]:
            least = min(least, cost_of(routes[slot], prices.price))
            for link in routes[slot]:
                is_hot |= prices.fill[link] >= prices.hot
    if least == np.inf and ways.ports.source[pair] != ways.ports.target[pair]:
        offer = call.rows[0, : routes.shape[1]]
        least = cost_of(routes[0], prices.price) if routes[0, UP] != NO_LINK else np.inf
        offered = cheapest(ways, pair, prices, pair + turn, offer)
        if offered < least:
            least = offered
            for column in range(len(offer)):
                routes[0, column] = offer[column]
    call.cheap[own], call.is_hot[own] = least, is_hot


@inner
def _improve(
    call: _Call,
    grains: np.ndarray,
    trees: np.ndarray,
    strand: int,
    most_hops: int,
    hops: np.ndarray,
    heights: np.ndarray,
    ways: Ways,
    pairs: Pairs,
    flow: Flow,
    prices: Prices,
    turn: int,
) -> int:
    """Each host on a hot hop is tried in another place. Returns the work."""
    count, work, is_measured = call.hosts, call.hosts, False
    parent = trees[strand * count : (strand + 1) * count]
    for host in range(count):
        for _ in range(
            GRAFT_TRIES * (parent[host] >= 0 and call.is_hot[host * count + parent[host]])
        ):
            if not is_measured:
                _measure(parent, hops, heights)
            is_measured, work = True, work + count
            off, on = _best_move(call, parent, host, most_hops, hops, heights)
            if off[0] < 0:
                break
            spare = _first_empty(grains)
            moved = _move(call, off, on, grains[strand], spare >= 0, pairs, flow, prices)
            for own in off + on:
                if own >= 0:
                    _appraise(call, own, ways, flow, prices, turn)
            work += 64
            if not moved:
                continue
            if moved < grains[strand]:  # the rest stay behind, as a strand of their own
                grains[spare], grains[strand] = grains[strand] - moved, moved
                for other in range(count):
                    trees[spare * count + other] = parent[other]
            for step, own in enumerate(off + on):
                if own >= 0:
                    parent[own // count] = own % count if step >= len(off) else -1
            is_measured = False
            break
    return work


@inner
def _best_move(
    call: _Call,
    parent: np.ndarray,
    host: int,
    most_hops: int,
    hops: np.ndarray,
    heights: np.ndarray,
) -> tuple[Hops, Hops]:
    """The hops to give up, and those to take instead."""
    count, members, cheap, old = call.hosts, call.members, call.cheap, parent[host]
    own, above = host * count + old, parent[old]
    upper, children = old * count + above, 0
    off, on, gain = (-1, -1, -1), (-1, -1, -1), 0.0
    if host >= members and not heights[host]:
        return (own, -1, -1), on

    # Another parent. A guest that is left with no child leaves too.
    for other in range(count * (old >= members)):
        children += parent[other] == old
    also = upper if children == 1 else -1
    dear = GRAFT_GAIN * (cheap[own] + (cheap[also] if also >= 0 else 0))
    for other in range(count):
        saved = dear - cheap[host * count + other] - 1e-3 * dear * hops[other]
        fits = saved > gain and parent[other] >= 0 and other != old
        fits = fits and hops[other] + 1 + heights[host] <= most_hops
        if (
            fits
            and (call.passes_on[other] or not hops[other])
            and not _hangs_from(parent, other, host)
        ):
            off, on, gain = (own, also, -1), (host * count + other, -1, -1), saved

    # It changes places with its parent.
    if above != old and call.passes_on[host] and hops[old] + 1 + heights[old] <= most_hops:
        swapped = host * count + above, old * count + host, -1
        saved = GRAFT_GAIN * cheap[own] + cheap[upper] - cheap[swapped[0]] - cheap[swapped[1]]
        if saved > gain:
            off, on, gain = (own, upper, -1), swapped, saved

    # The idle guest that is least out of its way serves both it and one more host.
    guest, toll = -1, np.inf
    for seat in range(members, count):
        more = cheap[seat * count + old] + cheap[host * count + seat] - GRAFT_GAIN * cheap[own]
        if more < toll and parent[seat] < 0:
            guest, toll = seat, more
    for other in range(count * (guest >= 0)):
        hop = other * count + parent[other]
        if other == host or parent[other] < 0 or not hops[other]:
            continue
        saved = GRAFT_GAIN * cheap[hop] - cheap[other * count + guest] - toll
        fits = saved > gain and hops[old] + 2 + max(heights[host], heights[other]) <= most_hops
        if fits and not _hangs_from(parent, old, other):
            on = guest * count + old, host * count + guest, other * count + guest
            off, gain = (own, hop, -1), saved
    return off, on


@inner
def _move(
    call: _Call,
    off: Hops,
    on: Hops,
    grains: int,
    may_split: bool,
    pairs: Pairs,
    flow: Flow,
    prices: Prices,
) -> int:
    """Move some of a strand's grains from some pairs to others. Returns how many."""
    grain_bytes = pairs.grain_bytes[call.first_pair]
    _list_changes(call, off, on, flow, prices)
    best = step_bytes(call.rows[0], call.rows[1], prices) / grain_bytes
    moved = grains if best > 0.6 * grains else int(best + 0.5) * may_split
    for own in off:
        left, pair = moved * (own >= 0), call.first_pair + own
        while left:
            slot = _extreme(flow, pair, 1, prices)
            taken = min(left, flow.grains[pair, slot])
            flow.grains[pair, slot] -= taken
            add(flow.routes[pair, slot], -taken * grain_bytes, prices)
            left -= taken
    for own in on:
        if moved and own >= 0:
            pair = call.first_pair + own
            slot = _extreme(flow, pair, -1, prices)
            flow.grains[pair, slot] += moved
            add(flow.routes[pair, slot], moved * grain_bytes, prices)
    return moved


@inner
def _list_changes(call: _Call, off: Hops, on: Hops, flow: Flow, prices: Prices) -> None:
    """Fill `call.rows`. A link that is left twice and taken once counts as left once."""
    left, taken, lefts, takens = call.rows[0], call.rows[1], 0, 0
    for step, own in enumerate(off + on):
        if own < 0:
            continue
        pair, leaves = call.first_pair + own, step < len(off)
        for link in flow.routes[pair, _extreme(flow, pair, 1 if leaves else -1, prices)]:
            if link == NO_LINK:
                break
            at = 0
            while at < lefts and left[at] != link:
                at += 1
            if leaves:
                left[lefts], lefts = link, lefts + 1
            elif at < lefts:
                left[at], lefts = left[lefts - 1], lefts - 1
            else:
                taken[takens], takens = link, takens + 1
    left[lefts] = taken[takens] = NO_LINK


@inner
def _extreme(flow: Flow, pair: int, sign: int, prices: Prices) -> int:
    """The slot of a pair's dearest route, or with a sign of -1 its cheapest."""
    found, most = 0, -np.inf
    for slot in range(flow.grains.shape[1]):
        if flow.grains[pair, slot]:
            cost = sign * cost_of(flow.routes[pair, slot], prices.price)
            if cost > most:
                found, most = slot, cost
    return found


@inner
def _measure(parent: np.ndarray, hops: np.ndarray, heights: np.ndarray) -> None:
    """Each host's hops to the root, and to the farthest host that hangs from it."""
    for host in range(len(parent)):
        heights[host] = 0
    for host in range(len(parent)):
        top, count = host, 0
        while 0 <= parent[top] != top:
            top, count = parent[top], count + 1
            heights[top] = max(heights[top], count)
        hops[host] = count


@inner
def _hangs_from(parent: np.ndarray, host: int, top: int) -> bool:
    while host != top and parent[host] != host:
        host = parent[host]
    return host == top


@inner
def _first_empty(grains: np.ndarray) -> int:
    for strand in range(len(grains)):
        if not grains[strand]:
            return strand
    return -1


@inner
def _merge_twins(grains: np.ndarray, trees: np.ndarray, count: int) -> None:
    for strand in range(len(grains)):
        for other in range(strand * (grains[strand] > 0)):
            host = 0 if grains[other] else count + 1
            while host < count and trees[strand * count + host] == trees[other * count + host]:
                host += 1
            if host == count:
                grains[other], grains[strand] = grains[other] + grains[strand], 0
