"""Choose the relays, the lanes, the chunks and the epochs, and keep the best schedule found."""

from __future__ import annotations

import numpy as np

from timeweave.errors import InputError
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.build import empty_schedule, moves_nothing
from timeweave.plan.gather.cuts import FlowGraph, bound_cut
from timeweave.plan.gather.draft import Chunks, Draft
from timeweave.plan.gather.fabric import fabric_of
from timeweave.plan.gather.lanes import LaneDesigner
from timeweave.plan.gather.layers import plan_layers
from timeweave.plan.gather.network import Network
from timeweave.plan.gather.relays import with_few_outsiders, with_room
from timeweave.plan.gather.timing import Flooder
from timeweave.plan.options import Options


def plan_gather(workload: Workload, options: Options) -> Schedule:
    if moves_nothing(workload):
        return empty_schedule(workload)
    certificate = bound_cut(workload)
    network = Network.of(workload)
    total = int(network.shard.sum())
    largest = int(network.shard.max())
    finest = -(
        -largest
        // (
            options.chunks
            or max(1, min(2**20 // len(workload.hosts), 16384) // len(workload.hosts))
        )
    )
    network = with_few_outsiders(with_room(network, finest, options.chunks is None))
    fabric = fabric_of(network)
    room = int(network.room[network.relays].min(initial=total))
    size = min(room, max(finest, min(room // 16, largest // 4)))
    chunks = Chunks.cut(network.shard, options.chunks or -(-network.shard // size))
    ideal_s = FlowGraph.physical(network).tightest()[0]
    if ideal_s < np.inf and options.epochs is None:
        lanes = LaneDesigner(network, fabric, ideal_s).design(options)
        if lanes.seconds < np.inf:
            return Flooder(lanes).continuous(chunks, min(total, room)).schedule(certificate, 0)
    return plan_layers(network, fabric, chunks, options.epochs).schedule(
        certificate, options.epochs or 0
    )


def quick_gather(workload: Workload) -> Schedule:
    return plan_gather(workload, Options())
