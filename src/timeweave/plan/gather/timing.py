"""Expand time: flood a set of lanes with chunks, in continuous time or on a grid of epochs."""

from __future__ import annotations

from functools import cached_property

import numpy as np

from timeweave.model.topology import PS_PER_S
from timeweave.plan.gather.draft import Chunks, Draft
from timeweave.plan.gather.flood import Overlay, Rules, flood, prune
from timeweave.plan.gather.lanes import HostCuts, Lanes
from timeweave.plan.gather.network import group_by
from timeweave.plan.options import Options

WATCHED = 3.0  # a cut is watched unless its lanes carry this many times its need
MOST_GRID_TRIALS = 12
METHOD = "flooded lanes"


class Flooder:
    def __init__(self, lanes: Lanes) -> None:
        self.lanes, self.routes, self.network = lanes, lanes.routes, lanes.routes.network

    @cached_property
    def watched(self) -> HostCuts:
        graph = self.lanes.graph
        cuts = HostCuts.of(graph, graph.near_cuts(self.lanes.seconds / WATCHED))
        return cuts[cuts.targets.sum(axis=1) > 1]

    @cached_property
    def _overlay(self) -> Overlay:
        network, source, target = self.network, self.routes.source, self.routes.target
        entered = self.watched.entered_by(source, target).tocsc()
        return Overlay(
            source,
            target,
            self.lanes.rate / PS_PER_S,
            self.routes.latency_ps,
            *group_by(source, network.host_count),
            *group_by(target, network.host_count),
            entered.indptr.astype(np.int64),
            entered.indices.astype(np.int64),
            network.in_job,
            network.relays,
            np.where(network.relays & (network.room < network.shard.sum()), network.room, -1),
        )

    def _flood(self, overlay: Overlay, chunks: Chunks, rules: Rules) -> Draft:
        behind = np.ascontiguousarray(~self.watched.sources[:, chunks.origin])
        via, start, end = flood(overlay, chunks.origin, chunks.size, behind, rules)
        if not overlay.in_job.all():
            prune(via, overlay.source, overlay.in_job)
        sent = via >= 0
        chunk = np.broadcast_to(np.arange(len(chunks.size)), via.shape)[sent]
        route = via[sent].astype(np.int64)
        return Draft(self.routes, chunks, chunk, route, start[sent], end[sent], METHOD)

    def continuous(self, chunks: Chunks, window_bytes: int) -> Draft:
        rules = Rules(window_bytes, False, 0, self.network.spacing_ps, self.network.backward)
        draft = self._flood(self._overlay, chunks, rules)
        return draft.forwards(self.routes.latency_ps[draft.route])

    def on_grid(
        self, chunks: Chunks, window_bytes: int, epoch_ps: int, span: int, lag: int
    ) -> Draft:
        """Times are in epochs. A chunk waits `lag` whole epochs before it is passed on."""
        overlay = self._overlay._replace(
            rate=self._overlay.rate * epoch_ps, latency=np.full_like(self._overlay.latency, lag)
        )
        rules = Rules(window_bytes, True, span, 0, False)
        return self._flood(overlay, chunks, rules).forwards(0)
