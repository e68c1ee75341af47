"""A workload folder: a topology, workload.json and perhaps a matrix."""

from __future__ import annotations

from dataclasses import dataclass, replace
from math import inf
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import PathLike, convert, naming, parse_json, read_bytes, require
from timeweave.model.experts import Experts
from timeweave.model.faults import Fault
from timeweave.model.groups_file import DISPATCH_KEYS, GroupsEntry, experts_of, mix_of
from timeweave.model.matrix_file import load_matrix
from timeweave.model.matrix_labels import Seating
from timeweave.model.mix import Mix
from timeweave.model.names import find_cables, find_hosts
from timeweave.model.topology import Topology
from timeweave.model.topology_file import FILE_NAMES, load_topology
from timeweave.model.units import parse_size
from timeweave.model.workload import Collective, Workload
from timeweave.model.workload_checks import check_workload

_ONE_CALL_KEYS = (
    *("collective", "size", "matrix", "varying", "reshuffle"),
    *("experts", "top_k", "tokens", "token_bytes", "skew", "hosts_per_group"),
)


class _Cable(msgspec.Struct, forbid_unknown_fields=True):
    tail: str = msgspec.field(name="from")
    head: str = msgspec.field(name="to")
    link: int | None = None


class _WorkloadFile(msgspec.Struct, forbid_unknown_fields=True):
    collective: Literal[Collective, "dispatch", "combine"] | None = None
    groups: list[GroupsEntry] | None = None
    size: int | str | None = None
    matrix: str | None = None
    experts: int | None = None
    top_k: int | None = None
    tokens: int | None = None
    token_bytes: int | str | None = None
    skew: float | None = None
    hosts_per_group: int | None = None
    hosts: str | list[str] | None = None
    varying: bool | None = None
    avoid_links: tuple[_Cable, ...] = ()
    no_relay: str | tuple[str, ...] = ()
    message_cost_us: float = 0.0
    weight: float | None = None
    reshuffle: bool = False
    steps: int | None = None
    faults: tuple[Fault, ...] = ()
    why: str = ""


@dataclass(frozen=True)
class Run:
    """The part of workload.json that says how to run the job. No schedule depends on it."""

    steps: int | None = None  # None where the file does not say
    reshuffle: bool = False
    faults: tuple[Fault, ...] = ()
    weight: float | None = None  # the job's share of links that it contends for, if it says
    combine: bool = False  # with experts: time the combine, not the dispatch
    side_by_side: tuple[tuple[int, ...], ...] = ()  # the hosts of groups that all run it at once


def load_workload(folder: PathLike, topology: Topology | None = None) -> Workload:
    """Read a folder that holds one collective. A `topology` that is given replaces its own."""
    loaded = load_calls(folder, topology)
    if isinstance(loaded, Mix):
        raise InputError(f"{folder} has groups, but only a single collective will do here")
    return loaded


def load_calls(folder: PathLike, topology: Topology | None = None) -> Workload | Mix:
    """Read any workload folder: a `Mix` if it has `groups`."""
    path, file = _read(folder)
    topology = topology or load_topology(folder)
    with naming(path):
        hosts = _hosts_of(file, topology)[0]
        with naming("no_relay"):
            no_relay = find_hosts(topology, file.no_relay)
        with naming("size"):
            size = None if file.size is None else parse_size(file.size)
        ranks = tuple(topology.hosts[host].ranks for host in hosts)
        require(
            file.collective == "all-to-all" or not (file.reshuffle or file.varying),
            "reshuffle and varying: only an all-to-all has counts that can change",
        )
        matrix = None
        if file.matrix is not None:
            seats = [topology.names[host] for host in np.repeat(hosts, ranks)]
            known = topology.names[: len(topology.hosts)]
            matrix = load_matrix(Path(folder) / file.matrix, Seating(seats, known))
        workload = Workload(
            topology,
            "all-to-all" if file.collective in (None, "dispatch", "combine") else file.collective,
            hosts,
            ranks,
            size=size,
            matrix=matrix,
            varying=file.reshuffle if file.varying is None else file.varying,
            avoid_links=_links_of(file.avoid_links, topology),
            no_relay=tuple(sorted(no_relay)),
            message_cost_s=file.message_cost_us / 1e6,
        )
        if file.groups is not None:
            return mix_of(workload, file.groups, Path(folder))
        if experts := _experts_of(file):
            size = experts.size(max(sum(workload.ranks), 1))
            workload = replace(workload, experts=experts, size=size, varying=True)
        return check_workload(workload)


def avoided_pairs(folder: PathLike) -> list[tuple[str, str]]:
    """The nodes between which it avoids every cable, however many there are."""
    return [(it.tail, it.head) for it in _read(folder)[1].avoid_links if it.link is None]


def load_run(folder: PathLike, topology: Topology | None = None) -> Run:
    path, file = _read(folder)
    faults = []
    if file.faults:
        topology = topology or load_topology(folder)
        for number, fault in enumerate(file.faults):
            with naming(f"{path}: faults[{number}]"):
                faults.append(fault.resolved(topology))
    with naming(path):
        groups = _hosts_of(file, topology or load_topology(folder)) if file.hosts_per_group else ()
    combine = file.collective == "combine"
    return Run(file.steps, file.reshuffle, tuple(faults), file.weight, combine, groups)


def files_of(folder: PathLike) -> list[Path]:
    """Every file that a workload folder's workload may be read from."""
    names: list[str | None] = ["workload.json", *FILE_NAMES]
    if (Path(folder) / "workload.json").exists():
        file = _read(folder)[1]
        names += [file.matrix, *(entry.matrix for entry in file.groups or ())]
    return [Path(folder) / name for name in names if name]


def _read(folder: PathLike) -> tuple[Path, _WorkloadFile]:
    require(not Path(folder).is_file(), f"{folder} is a file, but a workload is a folder")
    path = Path(folder) / "workload.json"
    with naming(path):
        file = convert(parse_json(read_bytes(path)), _WorkloadFile)
        require(file.collective or file.groups is not None, "missing the key `collective`")
        for key in _ONE_CALL_KEYS if file.groups is not None else ():
            unset = getattr(file, key) is None or getattr(file, key) is False
            require(unset, f"{key}: with groups, each entry of them describes its own call")
        require(file.steps is None or file.steps > 0, "steps: there must be at least one")
        require(
            file.weight is None or 0 < file.weight < inf, "weight: it must be a positive number"
        )
    return path, file


def _hosts_of(file: _WorkloadFile, topology: Topology) -> tuple[tuple[int, ...], ...]:
    """Those with ranks, group by group. The first group is the one that is planned."""
    with naming("hosts"):
        everyone = range(len(topology.hosts))
        listed = everyone if file.hosts is None else find_hosts(topology, file.hosts)
    hosts, size = tuple(host for host in listed if topology.hosts[host].ranks), file.hosts_per_group
    if size is None or not hosts:
        return (hosts,)
    require(size > 0 and not len(hosts) % size, f"hosts_per_group: it must divide {len(hosts)}")
    return tuple(hosts[first : first + size] for first in range(0, len(hosts), size))


def _experts_of(file: _WorkloadFile) -> Experts | None:
    count, top_k, tokens, token_bytes = file.experts, file.top_k, file.tokens, file.token_bytes
    if file.collective not in ("dispatch", "combine"):
        given = {count, top_k, tokens, token_bytes, file.skew, file.hosts_per_group}
        require(given == {None}, f"only a dispatch takes hosts_per_group, skew, {DISPATCH_KEYS}")
        return None
    require(file.size is None and file.matrix is None, "a dispatch takes no size and no matrix")
    return experts_of(count, top_k, tokens, token_bytes, file.skew)


def _links_of(cables: tuple[_Cable, ...], topology: Topology) -> tuple[int, ...]:
    """Both directions of each cable."""
    entries: set[int] = set()
    for number, cable in enumerate(cables):
        with naming(f"avoid_links[{number}]"):
            entries.update(find_cables(topology, cable.tail, cable.head, cable.link))
    return tuple(2 * entry + back for entry in sorted(entries) for back in (0, 1))
