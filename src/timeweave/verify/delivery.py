"""Each chunk's sends form one causal tree that reaches exactly the hosts that it must.

Data flows away from the tree's root, but in a reduce-scatter, where sums flow towards it. So each
send has an inner end, on the root's side, and an outer end. Every host but the root is the outer
end of at most one send: it receives the chunk once, or sends its partial sum once. Causality then
rules out cycles, since each send takes time.
"""

from __future__ import annotations

from concurrent.futures import Executor

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.kernel import kernel
from timeweave.model.schedule import Schedule
from timeweave.verify.routes import RouteEnds

SENDS_PER_BATCH = 1 << 16
TAKES_BUFFER = 1  # as it starts, the send takes room in its destination's relay buffer
FREES_BUFFER = 2  # as it ends, the send frees room in its source's

TWICE, ROOT, DETACHED, EARLY, NO_RELAY, DEAD_END, MISSED = range(1, 8)
PROBLEMS = {  # problem: (where data is copied, where it is summed)
    TWICE: ("{host} receives {chunk} twice", "{host} contributes to {chunk} twice"),
    ROOT: ("{chunk} returns to its origin, {host}", "{chunk} leaves its target, {host}"),
    DETACHED: (
        "{host} sends {chunk}, which it never receives",
        "{host} receives part of {chunk} and never passes it on",
    ),
    EARLY: (
        "{host} forwards {chunk} before it arrives",
        "{host} sends its sum of {chunk} before every part arrives",
    ),
    NO_RELAY: ("{host} must not relay, but passes on {chunk}",) * 2,
    DEAD_END: (
        "{host} receives {chunk}, but neither needs nor forwards it",
        "{host} sends {chunk} with nothing to contribute",
    ),
    MISSED: ("{chunk} never reaches {host}", "{chunk} lacks the contribution of {host}"),
}


def check_delivery(
    schedule: Schedule, ends: RouteEnds, pool: Executor
) -> tuple[np.ndarray, int, int]:
    """Returns what each send does to relay buffers, the last arrival, and the relayed sends."""
    workload, chunks = schedule.workload, len(schedule.chunk_bytes)
    summed = workload.collective == "reduce-scatter"
    effects = np.zeros(len(schedule.send_chunk), np.uint8)
    first, grouped = _group(schedule.send_chunk, chunks)

    def check(low: int, high: int) -> np.ndarray:
        sends = grouped[first[low] : first[high]].astype(np.int64)
        their_effects, totals = np.zeros(len(sends), np.uint8), np.zeros(2, np.int64)
        problem, chunk, host = _check_trees(
            first[low : high + 1] - first[low],
            (schedule.chunk_target if summed else schedule.chunk_origin)[low:high],
            schedule.chunk_target[low : high if workload.collective == "all-to-all" else low],
            summed,
            schedule.send_route[sends],
            schedule.send_start_ps[sends],
            schedule.send_end_ps[sends],
            ends.destination if summed else ends.source,
            ends.source if summed else ends.destination,
            ends.latency_ps,
            workload.in_job,
            workload.may_relay,
            their_effects,
            totals,
        )
        if problem:
            names = {"host": workload.topology.names[host], "chunk": f"chunk {low + chunk}"}
            raise InvalidSchedule(PROBLEMS[problem][summed].format(**names))
        effects[sends] = their_effects
        return totals

    cuts = np.linspace(0, chunks, 2 + len(effects) // SENDS_PER_BATCH, dtype=np.int64)
    finishes_ps, relayed = np.array(list(pool.map(check, cuts[:-1], cuts[1:]))).T
    return effects, int(finishes_ps.max()), int(relayed.sum())


@kernel
def _group(send_chunk: np.ndarray, chunks: int) -> tuple[np.ndarray, np.ndarray]:
    """A counting sort: chunk c's sends are sends[first[c] : first[c + 1]]."""
    first = np.zeros(chunks + 2, np.int32)
    for chunk in send_chunk:
        first[chunk + 2] += 1
    for chunk in range(chunks):
        first[chunk + 2] += first[chunk + 1]
    sends = np.zeros(len(send_chunk), np.int32)
    for send in range(len(send_chunk)):
        slot = send_chunk[send] + 1
        sends[first[slot]] = send
        first[slot] += 1
    return first, sends


@kernel
def _check_trees(
    first: np.ndarray,
    roots: np.ndarray,
    targets: np.ndarray,
    summed: bool,
    send_route: np.ndarray,
    start_ps: np.ndarray,
    end_ps: np.ndarray,
    route_inner: np.ndarray,
    route_outer: np.ndarray,
    latency_ps: np.ndarray,
    in_job: np.ndarray,
    may_relay: np.ndarray,
    effects: np.ndarray,
    totals: np.ndarray,
) -> tuple[int, int, int]:
    """Return a problem, its chunk and its host. With no `targets`, every job host is needed."""
    hosts, members = len(in_job), 0
    for host in range(hosts):
        members += in_job[host]
    seen = np.zeros(hosts, np.int32)  # 1 + the last chunk whose tree held the host
    own = np.zeros(hosts, np.int32)  # the send whose outer end it is
    branch = np.zeros(hosts, np.int32)  # of those whose inner end it is, the one holding longest
    for chunk in range(len(roots)):
        root, covered = roots[chunk], 0
        target = targets[chunk] if len(targets) else -1
        for send in range(first[chunk], first[chunk + 1]):
            host = route_outer[send_route[send]]
            if host == root:
                return ROOT, chunk, host
            if seen[host] == chunk + 1:
                return TWICE, chunk, host
            seen[host], own[host], branch[host] = chunk + 1, send, -1
            covered += host == target if target >= 0 else in_job[host]
            totals[0] = max(totals[0], end_ps[send] + latency_ps[send_route[send]])

        for send in range(first[chunk], first[chunk + 1]):
            host = route_inner[send_route[send]]
            if host == root:
                continue
            if seen[host] != chunk + 1:
                return DETACHED, chunk, host
            if not may_relay[host]:
                return NO_RELAY, chunk, host
            before, after = (send, own[host]) if summed else (own[host], send)
            if end_ps[before] + latency_ps[send_route[before]] > start_ps[after]:
                return EARLY, chunk, host
            other = branch[host]
            if other < 0 or (
                start_ps[send] < start_ps[other] if summed else end_ps[send] > end_ps[other]
            ):
                branch[host] = send
            totals[1] += 1

        if covered != (1 if target >= 0 else members - 1):
            for host in range(hosts):
                if target < 0 and in_job[host] and host != root and seen[host] != chunk + 1:
                    return MISSED, chunk, host
            return MISSED, chunk, target

        for send in range(first[chunk], first[chunk + 1]):
            host = route_outer[send_route[send]]
            needed = host == target if target >= 0 else in_job[host]
            if branch[host] < 0:
                if not needed:
                    return DEAD_END, chunk, host
            elif summed:
                effects[branch[host]] |= TAKES_BUFFER
                effects[send] |= FREES_BUFFER
            elif not needed:  # a host that needs the chunk forwards it from its output
                effects[send] |= TAKES_BUFFER
                effects[branch[host]] |= FREES_BUFFER
    return 0, 0, 0
