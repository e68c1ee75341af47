"""What the leader is told about a verified schedule, since it never looks inside one."""

from __future__ import annotations

import sys

import msgspec
import numpy as np

from timeweave.control.state.records import Facts, pack_roughly, pack_sparse
from timeweave.model.schedule import Schedule
from timeweave.verify import Verdict


def facts_of(
    schedule: Schedule, verdict: Verdict, buffers: np.ndarray, rooms: tuple[int, ...] = ()
) -> Facts:
    workload, topology = schedule.workload, schedule.workload.topology
    sums_tokens = bool(rooms and workload.experts) and len(set(workload.domains)) < len(rooms)
    route_bytes, link_bytes = schedule.route_bytes, schedule.link_bytes
    used = link_bytes > 0
    entered = np.bincount(topology.head, used, len(topology.names))[: len(topology.hosts)] > 0
    return Facts(
        topology.wiring,
        pack_sparse(used),
        schedule.method,
        bool(schedule.fallback),
        float(verdict.finish_s),
        float(verdict.bound_s),
        min(float(verdict.ratio), sys.float_info.max),  # JSON has no infinity
        int(np.count_nonzero(route_bytes)),
        pack_roughly(link_bytes / np.where(used, topology.rate, 1)),
        pack_roughly(prices_of(schedule) * schedule.workload.rate),
        pack_sparse(buffers * entered * (verdict.relay_peak_bytes > 0 or sums_tokens)),
        pack_sparse(_relays(schedule)),
        rooms=rooms,
    )


def joint_facts_of(
    schedule: Schedule, verdict: Verdict, buffers: np.ndarray, rooms: tuple[int, ...]
) -> Facts:
    """Its certificate holds only for its share, which a replan may move. So all its links count."""
    facts, link_bytes = facts_of(schedule, verdict, buffers, rooms), schedule.link_bytes
    takes = schedule.workload.topology.relay_buffer > 0
    if rooms:  # the pump bounds what its guests hold, so nothing is set aside on those
        takes &= schedule.workload.in_job
    return msgspec.structs.replace(
        facts,
        packed_worth=facts.packed_load,
        packed_buffers=pack_sparse(buffers * takes),
        packed_bytes=pack_roughly(link_bytes),
        most_link_bytes=float(link_bytes.max()),
        most_load_s=float((link_bytes[facts.used] / schedule.workload.rate[facts.used]).max()),
    )


def _relays(schedule: Schedule) -> np.ndarray:
    """For each host, whether it passes on others' bytes, by a send or by the rule for tokens."""
    workload, topology = schedule.workload, schedule.workload.topology
    offsets, links = schedule.route_offsets, schedule.route_links
    if workload.collective == "reduce-scatter":
        inner, root = topology.head[links[offsets[1:] - 1]], schedule.chunk_target
    else:
        inner, root = topology.tail[links[offsets[:-1]]], schedule.chunk_origin
    relays, hosts = np.zeros(len(topology.hosts), bool), inner[schedule.send_route]
    relays[hosts[hosts != root[schedule.send_chunk]]] = True
    relays[workload.gateways] = True
    return relays


def prices_of(schedule: Schedule) -> np.ndarray:
    """The certificate, as a price for each link. A cut puts one price on all that cross it."""
    workload, certificate = schedule.workload, schedule.certificate
    if workload.moves_nothing:
        return np.zeros(len(workload.rate))
    if workload.collective == "all-to-all":
        return certificate
    side = certificate.astype(bool) ^ (workload.collective == "reduce-scatter")
    return side[workload.topology.tail] & ~side[workload.topology.head]
