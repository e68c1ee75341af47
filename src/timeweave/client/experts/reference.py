"""A combine's result in plain numpy, bit for bit."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np

from timeweave.client.experts import arguments, short
from timeweave.client.experts.rows import Grouping, sum_type
from timeweave.model.documents import require
from timeweave.model.experts import trees
from timeweave.model.schedule import Schedule
from timeweave.protocol.sums import StandardFloats


def reference_combine(
    schedule: Schedule,
    expert_ids: Sequence[np.ndarray],
    results: Sequence[np.ndarray],
    *,
    num_experts: int | None = None,
    placement: Any = None,
    by_expert: bool = False,
    weights: Sequence[np.ndarray] | None = None,
    wide: bool = False,
) -> list[np.ndarray]:
    """Each rank's result when `schedule` runs a combine. The arguments have one array a rank.

    A host adds its ranks' terms in rank order, and then its children's sums in the order of the
    job's hosts. It rounds that sum to the type that it travels in. In a short combine the token's
    own rank adds all terms, as if the group had one host, and the schedule does not matter.
    """
    size, first = len(expert_ids), arguments.read_rows("results", results, len(results))[0]
    row_bytes = first.shape[1] * (sum_type(first.dtype) if wide else first.dtype).itemsize
    is_short = short.is_short(size, max(map(len, expert_ids), default=0), row_bytes)
    given = expert_ids, results, num_experts, placement, by_expert, weights, wide
    return on_trees(None if is_short else schedule, *given)


def on_trees(
    schedule: Schedule | None,
    expert_ids: Sequence[np.ndarray],
    results: Sequence[np.ndarray],
    num_experts: int | None = None,
    placement: Any = None,
    by_expert: bool = False,
    weights: Sequence[np.ndarray] | None = None,
    wide: bool = False,
) -> list[np.ndarray]:
    """What the agents make of a combine of any size. With no schedule, the group has one host."""
    ranks: Sequence[int] = (len(expert_ids),)
    domains: Sequence[int] = (0,)
    if schedule:
        workload = schedule.workload
        fits = workload.experts or workload.varying  # the latter if it is a direct schedule
        require(fits, "the schedule is not for a dispatch and its combine")
        ranks, domains = workload.ranks, workload.domains
    size, hosts = sum(ranks), len(ranks)
    table = arguments.read_placement(num_experts, placement, size)
    results = arguments.read_rows("results", results, size)
    lengths = [len(ids) for ids in expert_ids]
    require(len(lengths) == size, f"expert_ids needs one array for each of {size} ranks")
    ids = np.concatenate(arguments.read_ids(expert_ids, lengths, table)[0])
    targets, dtype = table.ranks[ids], results[0].dtype
    partial = sum_type(dtype)
    travelling = partial if wide else dtype

    host_of = np.append(np.repeat(np.arange(hosts), ranks), -1)
    sources = host_of[np.repeat(np.arange(size), lengths)]
    tokens = np.arange(len(ids))
    token, parent, child = trees(np.array(domains), tokens, sources, host_of[targets])
    places = np.union1d(token * hosts + child, tokens * hosts + sources)
    sums = np.zeros((len(places), results[0].shape[1]), partial)
    begun = np.zeros(len(places), bool)

    def add(tokens: np.ndarray, host: np.ndarray, terms: np.ndarray) -> None:
        at, terms = places.searchsorted(tokens * hosts + host), terms.astype(partial)
        sums[at] = np.where(begun[at, None], sums[at] + terms, terms)
        begun[at] = True

    with StandardFloats():
        for rank, own in enumerate(results):
            rows = np.flatnonzero((targets == rank).any(axis=1))
            grouping = Grouping.of(np.where(targets == rank, ids, -1)[rows]) if by_expert else None
            count = len(rows if grouping is None else grouping.row)
            require(len(own) == count, f"rank {rank} has {len(own)} results for {count} rows")
            terms = np.empty((len(rows), own.shape[1]), travelling)
            contribute(terms, own, None if weights is None else weights[rank], grouping)
            add(rows, host_of[rank], terms)
        for stage in (parent != sources[token], parent == sources[token]):
            for host in range(hosts):
                edges = np.flatnonzero(stage & (child == host))
                sent = sums[places.searchsorted(token[edges] * hosts + host)].astype(travelling)
                add(token[edges], parent[edges], sent)
        whole = sums[places.searchsorted(tokens * hosts + sources)].astype(dtype)
    return np.split(whole, np.cumsum(lengths)[:-1])


def contribute(
    out: np.ndarray, results: np.ndarray, weights: np.ndarray | None, grouping: Grouping | None
) -> None:
    """As `rows.contribute`."""
    terms = results.astype(sum_type(results.dtype))
    if weights is not None:
        terms *= weights.astype(terms.dtype)[:, None]
    if grouping is not None:
        order, counts = grouping.row.argsort(kind="stable"), np.bincount(grouping.row)
        firsts, each = counts.cumsum() - counts, terms[order]
        terms = each[firsts]
        for term in range(1, counts.max(initial=0)):
            terms[counts > term] += each[firsts[counts > term] + term]
    out[...] = terms
