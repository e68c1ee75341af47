"""How long a step with counts or tokens should take, by the bytes that each link really gets.

A host sees only its own rows and columns, so its own estimate can be far out either way. The root
adds up all hosts' loads, for the pace that its go-ahead brings and to judge a step that is slow.
"""

from __future__ import annotations

from collections.abc import Iterable

import numpy as np

from timeweave.protocol.advice import BY_LINK, unpack
from timeweave.protocol.coordinate.bundles import bundle_rates, leaders_of
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import LINK, Summary

# A plan's time beyond its busiest link's is partly waits for buffers, which grow with the call. The
# rest is latency, which is nearly all of a small plan's.
MOST_STRETCH = 8
VOTED_LINKS = 16  # a host's ports, and its rack's uplinks, both ways


def heaviest(load: bytes) -> bytes:
    """As much of a host's load as a vote has room for."""
    if len(load) <= VOTED_LINKS * BY_LINK.itemsize:
        return load
    table = np.frombuffer(load, BY_LINK)
    return table[np.argpartition(table["value"], -VOTED_LINKS)[-VOTED_LINKS:]].tobytes()


def sprayed_s(fabric: Fabric, loads: Iterable[bytes]) -> float:
    """For datagrams, which spread over a bundle, at the file's rates."""
    links, sizes = unpack(b"".join(loads))
    bundles, which = np.unique(leaders_of(fabric)[links], return_inverse=True)
    rate = bundle_rates(fabric)[bundles].clip(1e-9) * fabric.efficiency
    return float((np.bincount(which, sizes) / rate).max())


def planned_for(summary: Summary, fabric: Fabric, loads: Iterable[bytes]) -> float:
    rate, planned = fabric.topology.rate.astype(float), np.frombuffer(summary.links, LINK)
    rate[planned["link"]] = planned["bytes_per_s"]
    link_bytes = np.bincount(*unpack(b"".join(loads)), len(rate))
    usable = rate > 0
    busiest_s = float((link_bytes[usable] / rate[usable]).max(initial=0)) / fabric.efficiency
    stretch = min(max(busiest_s / (summary.busiest_s or 1), 1), MOST_STRETCH)
    return busiest_s + max(summary.finish_s - summary.busiest_s, 0) * stretch


def planned_share(summary: Summary, fabric: Fabric) -> float:
    """The least share of its stated rate at which a schedule takes any of its links to run."""
    planned = np.frombuffer(summary.links, LINK)
    stated = np.array(fabric.rate, float)[planned["link"]]
    return float((planned["bytes_per_s"][stated > 0] / stated[stated > 0]).min(initial=1.0))
