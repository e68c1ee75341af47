"""Which hosts should pass chunks on."""

from __future__ import annotations

import numpy as np

from timeweave.plan.gather.cuts import FlowGraph
from timeweave.plan.gather.network import Network

WORTHWHILE = 1.02  # a doubtful relay is used only if the bound is this much worse without it
ROOMY_CHUNKS = 8  # a buffer for fewer of the finest chunks is small
AMPLE_CHUNKS = 256  # and so is one for fewer than this, if most hosts have much more
MOST_RECRUITING_ROUNDS = 6


def _seconds(network: Network) -> float:
    return FlowGraph.physical(network).tightest()[0]


def with_room(network: Network, finest_bytes: int, may_cut_finer: bool) -> Network:
    """Leave out hosts whose buffers are too small to keep up, unless the others need them."""
    common = np.quantile(network.room, 0.25) / 2
    least = np.clip(common, ROOMY_CHUNKS * finest_bytes, AMPLE_CHUNKS * finest_bytes)
    roomy = network.only_relays(network.room >= min(least, network.shard.sum()))
    if (roomy.relays == network.relays).all():
        return network
    able = network.only_relays(network.room >= finest_bytes)
    able_s = _seconds(able)
    if able_s < np.inf:
        return roomy if _seconds(roomy) <= able_s * WORTHWHILE else able
    if may_cut_finer:
        for room in np.unique(network.room[(network.room > 0) & ~able.relays])[::-1]:
            able = network.only_relays(network.room >= room)
            if _seconds(able) < np.inf:
                break
    return able


def with_few_outsiders(network: Network) -> Network:
    """Recruit hosts from outside the job only where they widen its tightest cuts."""
    if not (network.relays & ~network.in_job).any():
        return network
    wanted_s = _seconds(network) * WORTHWHILE
    recruited = network.in_job.copy()
    for _ in range(MOST_RECRUITING_ROUNDS if wanted_s < np.inf else 0):
        fewer = network.only_relays(recruited)
        graph = FlowGraph.physical(fewer)
        sides = graph.short_cuts(wanted_s)
        if not len(sides):
            return fewer
        # Whoever has a link into a short cut could bring it something.
        feeders = network.tail[sides[:, network.head].any(axis=0) & (network.rate > 0)]
        recruited[feeders[feeders < network.host_count]] = True
    return network
