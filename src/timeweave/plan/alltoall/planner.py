"""The all-to-all planner's stages, in order: flow, paths, epochs, times."""

from __future__ import annotations

from math import ceil

import numpy as np

from timeweave.errors import InputError
from timeweave.model.schedule import Schedule
from timeweave.model.workload import Workload
from timeweave.plan.alltoall.flow import best_flow, unpriced_flow
from timeweave.plan.alltoall.grid import Packing, Packer
from timeweave.plan.alltoall.traffic import Traffic
from timeweave.plan.alltoall.paths import choose_paths
from timeweave.plan.alltoall.timing import Sends, time_epochs
from timeweave.plan.options import Options


def plan_all_to_all(workload: Workload, options: Options) -> Schedule:
    flow, certificate = best_flow(workload, options)
    paths = choose_paths(workload, flow, options, quick=False)
    traffic = Traffic(workload, paths)
    packing = _pack_to_fit(traffic, options, 1e-3, 3e7)
    return _schedule(traffic, packing, time_epochs(traffic, packing), certificate, "priced flow")


def quick_all_to_all(workload: Workload) -> Schedule:
    flow, certificate = unpriced_flow(workload)
    paths = choose_paths(workload, flow, Options(), quick=True)
    traffic = Traffic(workload, paths)
    packing = _pack_to_fit(traffic, Options(), 0.1, 0)
    return _schedule(traffic, packing, time_epochs(traffic, packing), certificate, "short paths")


def pack(t,e,o,tol,ef):
    return Packer(t,e,o).pack(tol,ef)


def _pack_to_fit(traffic: Traffic, options: Options, tolerance: float, effort: float) -> Packing:
    epochs = options.epochs or traffic.epochs_needed()
    if epochs < traffic.depth.max():
        raise InputError("too few epochs")
    while (packing := pack(traffic, epochs, options, tolerance, effort)) is None:
        if options.epochs:
            raise InputError("too few epochs")
        epochs = ceil(epochs * 1.5)
    return packing


def _schedule(
    traffic: Traffic, packing: Packing, sends: Sends, certificate: np.ndarray, method: str
) -> Schedule:
    pair = traffic.paths.pair[packing.path]
    order = np.lexsort((sends.start_ps[packing.offsets[:-1]], pair))
    pair, size = pair[order], packing.size[order]
    before = np.cumsum(size) - size
    stream_start = np.maximum.accumulate(np.where(np.diff(pair, prepend=-1) != 0, before, 0))
    target, origin = np.divmod(pair, len(traffic.workload.in_job))
    number = np.empty_like(order)
    number[order] = np.arange(len(order))
    return Schedule(
        workload=traffic.workload,
        chunk_origin=origin,
        chunk_target=target,
        chunk_offset=before - stream_start,
        chunk_bytes=size,
        route_offsets=traffic.legs.route_offsets,
        route_links=traffic.legs.route_links.astype(np.int64),
        send_chunk=np.repeat(number, np.diff(packing.offsets)),
        send_route=sends.route,
        send_start_ps=sends.start_ps,
        send_end_ps=sends.end_ps,
        certificate=certificate,
        method=method,
        epochs=packing.epochs,
    )
