"""The `groups` of a workload.json. Each entry cuts some of the job's ranks into like groups."""

from __future__ import annotations

import re
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Literal, cast

import msgspec
import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import first_repeat, naming, require
from timeweave.model.experts import Experts
from timeweave.model.limits import MAX_CALLS, MAX_MATRIX_RANKS, MAX_MIX_RANKS, MAX_TOTAL_BYTES
from timeweave.model.matrix_file import load_matrix
from timeweave.model.matrix_labels import Seating
from timeweave.model.mix import Call, Mix, Skew
from timeweave.model.names import find_hosts
from timeweave.model.topology_checks import name_problem
from timeweave.model.units import parse_size
from timeweave.model.workload import Collective, Workload
from timeweave.model.workload_checks import check_workload

MAX_SKEW = 10.0
DISPATCH_KEYS = "experts, top_k, tokens and token_bytes"
AS_PLANNED = dict.fromkeys(("dispatch", "combine", "send"), "all-to-all")
_RANGE = re.compile(r"\s*(\d{1,9})(?:\s*-\s*(\d{1,9}))?\s*", re.ASCII)


class GroupsEntry(msgspec.Struct, forbid_unknown_fields=True):
    collective: Literal[Collective, "dispatch", "combine", "send"]
    name: str | None = None
    ranks: str | list[int] | None = None
    hosts: str | list[str] | None = None
    ranks_per_group: int | None = None
    hosts_per_group: int | None = None
    stride: int = 1
    size: int | str | None = None
    matrix: str | None = None
    skew: float | None = None
    token_bytes: int | str | None = None
    experts: int | None = None
    top_k: int | None = None
    tokens: int | None = None


def experts_of(
    count: int | None,
    top_k: int | None,
    tokens: int | None,
    token_bytes: int | str | None,
    skew: float | None,
) -> Experts:
    if count is None or top_k is None or tokens is None or token_bytes is None:
        raise InputError(f"a dispatch needs {DISPATCH_KEYS}")
    with naming("token_bytes"):
        return Experts(count, top_k, tokens, parse_size(token_bytes), skew or 0.0)


def mix_of(job: Workload, entries: Sequence[GroupsEntry], folder: Path) -> Mix:
    """`job` gives the hosts, and all else that the calls share."""
    require(entries, "groups: there must be at least one")
    require(job.hosts, "hosts: the job has no host with ranks")
    require(sum(job.ranks) <= MAX_MIX_RANKS, f"groups: the limit is {MAX_MIX_RANKS:,} ranks")
    host_of = np.repeat(job.hosts, job.ranks)
    kinds = [f"groups{i}" if entry.name is None else entry.name for i, entry in enumerate(entries)]
    require(first_repeat(kinds) is None, f"groups: the name {first_repeat(kinds)!r} is used twice")
    calls: list[Call] = []
    for number, (kind, entry) in enumerate(zip(kinds, entries, strict=True)):
        with naming(f"groups[{number}]"):
            require(not name_problem(kind) and "/" not in kind, "name: use plain text with no /")
            twins: dict[bytes, Workload] = {}  # by their hosts, and the order of their ranks
            for position, members in enumerate(_groups(entry, job, host_of)):
                require(len(calls) < MAX_CALLS, f"more than the limit of {MAX_CALLS:,} groups")
                key = host_of[members].tobytes() + np.argsort(members).tobytes()
                if (workload := twins.get(key)) is None:
                    workload = twins[key] = _workload(entry, job, host_of, members, folder)
                skew = _skew(entry, workload, seed=len(calls))
                ranks = tuple(sorted(members.tolist()))
                combines = entry.collective == "combine"
                calls.append(Call(kind, f"{kind}/{position}", ranks, workload, skew, combines))
    moved = sum(_bytes_between_hosts(call.workload) * len(call.workload.hosts) for call in calls)
    require(moved <= MAX_TOTAL_BYTES, "groups: together they pass the limit of 2^60 bytes")
    return Mix(job.hosts, job.ranks, tuple(calls))


def _bytes_between_hosts(workload: Workload) -> float:
    """The sum of its `traffic`, which for very many hosts would be slow to list."""
    if workload.size is None or workload.collective != "all-to-all":
        return float(workload.traffic.sum(dtype=float))
    total = sum(workload.ranks)
    return workload.size / total * (total**2 - sum(ranks**2 for ranks in workload.ranks))


def _groups(entry: GroupsEntry, job: Workload, host_of: np.ndarray) -> Iterator[np.ndarray]:
    """Each run of `count x stride` ranks, or hosts, is dealt round to `stride` groups."""
    pool, stride = _pool(entry, job, host_of), entry.stride
    count, unit, starts = entry.ranks_per_group, "ranks", np.arange(len(pool))
    if entry.hosts_per_group is not None:
        require(count is None, "give ranks_per_group or hosts_per_group, not both")
        count, unit = entry.hosts_per_group, "hosts"
        starts = np.flatnonzero(np.diff(host_of[pool], prepend=-1))
        together = first_repeat(host_of[pool[starts]].tolist()) is None
        require(together, "hosts_per_group: each host's ranks must be listed together")
    require(stride > 0 and (count is None or count > 0), "a group's size and stride start at 1")
    count = count or max(len(starts) // stride, 1)
    require(
        len(starts) % (count * stride) == 0,
        f"{len(starts)} {unit} do not divide into groups of {count} with a stride of {stride}",
    )
    rows = np.arange(len(starts)).reshape(-1, count, stride).swapaxes(1, 2).reshape(-1, count)
    if len(starts) == len(pool):
        return iter(pool[rows])
    units = np.split(pool, starts[1:])
    return (np.concatenate([units[index] for index in row]) for row in rows)


def _pool(entry: GroupsEntry, job: Workload, host_of: np.ndarray) -> np.ndarray:
    """The ranks that an entry covers, in the order that it lists them."""
    require(entry.ranks is None or entry.hosts is None, "give ranks or hosts, not both")
    total, spans = len(host_of), []
    if entry.hosts is not None:
        with naming("hosts"):
            for host in find_hosts(job.topology, entry.hosts):
                require(job.in_job[host], f"{job.topology.names[host]!r} has no rank in the job")
                first = int(np.argmax(host_of == host))
                spans.append((first, first + job.ranks[job.position[host]] - 1))
    elif isinstance(entry.ranks, str):
        for text in entry.ranks.split(","):
            if not (match := _RANGE.fullmatch(text)):
                raise InputError(f"ranks: {text[:40]!r} is not a number or a range such as 0-63")
            spans.append((int(match[1]), int(match[2] or match[1])))
    else:
        spans = [(0, total - 1)] if entry.ranks is None else [(r, r) for r in entry.ranks]
    require(spans, "it lists no ranks")
    for first, last in spans:
        require(first <= last, f"ranks: the range {first}-{last} runs backwards")
        require(first >= 0 and last < total, f"ranks: the job has only the ranks 0 to {total - 1}")
    require(sum(last - first + 1 for first, last in spans) <= total, "ranks: one is listed twice")
    pool = np.concatenate([np.arange(first, last + 1) for first, last in spans])
    require(len(np.unique(pool)) == len(pool), "ranks: one is listed twice")
    return pool


def _workload(
    entry: GroupsEntry, job: Workload, host_of: np.ndarray, members: np.ndarray, folder: Path
) -> Workload:
    """A matrix's rows are in the order of `members`, and a workload's in the job's rank order."""
    names, order, matrix = job.topology.names, np.argsort(members), None
    if entry.matrix is not None:
        seating = Seating([names[host] for host in host_of[members]], names[: len(job.in_job)])
        matrix = load_matrix(folder / entry.matrix, seating)
        matrix = matrix[np.ix_(order, order)] if len(matrix) == len(order) else matrix
    with naming("size"):
        size = None if entry.size is None else parse_size(entry.size)
    experts, routing = None, (entry.experts, entry.top_k, entry.tokens)
    if entry.collective == "send":
        require(size is not None and matrix is None, "a send takes a size, and no matrix")
        matrix, size = _sends(entry, host_of[members], size or 0)[np.ix_(order, order)], None
    if entry.collective in ("dispatch", "combine"):
        require(
            size is None and matrix is None, f"a {entry.collective} takes no size and no matrix"
        )
        experts = experts_of(*routing, entry.token_bytes, entry.skew)
        size = experts.size(len(members))
    else:
        require(set(routing) == {None}, "only a dispatch takes experts, top_k and tokens")
    seats, ranks = np.unique(job.position[host_of[members]], return_counts=True)
    return check_workload(
        replace(
            job,
            collective=cast(Collective, AS_PLANNED.get(entry.collective, entry.collective)),
            hosts=tuple(job.hosts[seat] for seat in seats),
            ranks=tuple(ranks.tolist()),
            size=size,
            matrix=matrix,
            varying=entry.skew is not None or experts is not None,
            experts=experts,
        )
    )


def _sends(entry: GroupsEntry, hosts: np.ndarray, size: int) -> np.ndarray:
    """A pipeline's bytes: from each rank to the next, or to the same rank of the next host."""
    require(len(hosts) <= MAX_MATRIX_RANKS, f"send: the limit is {MAX_MATRIX_RANKS:,} ranks")
    require(size <= MAX_TOTAL_BYTES // len(hosts), "size: the limit is 2^60 bytes over all ranks")
    counts = np.unique(hosts, return_counts=True)[1] if entry.hosts_per_group else np.ones(1, int)
    require(counts.min() == counts.max(), "send: its hosts must have equally many ranks")
    return np.eye(len(hosts), k=int(counts[0]), dtype=np.int64) * size


def _skew(entry: GroupsEntry, workload: Workload, seed: int) -> Skew | None:
    if workload.experts:
        return None
    if entry.skew is None:
        require(entry.token_bytes is None, "token_bytes goes with skew")
        return None
    size = workload.size
    require(entry.collective == "all-to-all" and size, "skew goes with an all-to-all and a size")
    require(0 <= entry.skew <= MAX_SKEW, f"skew must be from 0 to {MAX_SKEW:g}")
    require(
        sum(workload.ranks) <= MAX_MATRIX_RANKS, f"skew: the limit is {MAX_MATRIX_RANKS:,} ranks"
    )
    with naming("token_bytes"):
        token_bytes = 1 if entry.token_bytes is None else parse_size(entry.token_bytes)
        require(token_bytes and (size or 0) % token_bytes == 0, "size must be a multiple of it")
    return Skew(entry.skew, token_bytes, seed)
