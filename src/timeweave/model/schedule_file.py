"""The native schedule file. It holds its own workload and topology, and its hash is its version.

Format 3 is for a schedule on a `Share`. Columns hold that, and the whole topology as compressed
text, which the hundreds of files of one job then need to be compressed and parsed only once.
"""

from __future__ import annotations

import hashlib
from dataclasses import replace
from functools import lru_cache

import msgspec
import numpy as np

from timeweave.model import container, limits
from timeweave.model.documents import PathLike, naming, read_bytes, require, write_atomically
from timeweave.model.experts import Experts, Rule
from timeweave.model.schedule import Schedule
from timeweave.model.share import SHARE_LIMITS, Amounts, Share, share_columns
from timeweave.model.topology import Topology
from timeweave.model.topology_file import as_decoded, decode_topology
from timeweave.model.workload import Collective, Workload
from timeweave.model.workload_checks import check_workload

VERSION_DIGITS = 16
INTEGER_COLUMNS = (
    *("chunk_origin", "chunk_target", "chunk_offset", "chunk_bytes"),
    *("route_offsets", "route_links"),
    *("send_chunk", "send_route", "send_start_ps", "send_end_ps"),
)
_COLUMN_LIMITS = dict.fromkeys(INTEGER_COLUMNS, limits.MAX_SENDS) | {
    "certificate": 2 * limits.MAX_LINKS,
    "matrix": limits.MAX_MATRIX_RANKS**2,
}
_SHARED_LIMITS = _COLUMN_LIMITS | SHARE_LIMITS | {"topology": limits.MAX_TEXT_BYTES // 8}
_NO_COST_S = 0.0  # msgspec omits a default only if it is this very object
_packed: tuple[Topology | None, bytes] = None, b""  # the latest whole of a share
_decoded = lru_cache(maxsize=2)(decode_topology)  # a cluster's small jobs all carry the same one


class _WorkloadFields(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    topology: str  # the text of topology.json
    collective: Collective
    hosts: tuple[int, ...]
    ranks: tuple[int, ...]
    size: int | None
    varying: bool
    avoid_links: tuple[int, ...]
    no_relay: tuple[int, ...]
    message_cost_s: float
    experts: Experts | None = None
    rule: Rule | None = None
    stream_cost_s: float = _NO_COST_S


class _ScheduleFields(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    workload: _WorkloadFields
    method: str
    epochs: int
    fallback: bool
    repeats: int = 1  # these two make it format 2
    period_ps: int = 0
    topology_bytes: int = 0  # in its column, in format 3


def version_of(data: bytes) -> str:
    """The name of an encoded schedule: the first digits of its SHA-256."""
    return hashlib.sha256(data).hexdigest()[:VERSION_DIGITS]


def encode_schedule(schedule: Schedule, with_topology: bool = True) -> bytes:
    """Equal schedules give equal bytes, whatever the widths of their arrays.

    Only inside a file of several groups may the topology be left out.
    """
    workload = schedule.workload
    share = workload.topology if with_topology and isinstance(workload.topology, Share) else None
    fields = _ScheduleFields(
        _fields_of(workload, with_topology and not share),
        schedule.method,
        int(schedule.epochs),
        bool(schedule.fallback),
        int(schedule.repeats),
        int(schedule.period_ps),
    )
    columns = {name: getattr(schedule, name) for name in INTEGER_COLUMNS}
    columns["certificate"] = schedule.certificate.astype(np.float64).view(np.int64)
    matrix = np.zeros(0, np.int64) if workload.matrix is None else workload.matrix.ravel()
    columns["matrix"] = matrix
    if not share:
        return container.pack(fields, columns, 2 if fields.period_ps else 1)
    fields.topology_bytes = len(text := _pack_topology(share.whole))
    columns |= share_columns([share]) | {"topology": container.as_column(text)}
    return container.pack(fields, columns, 3)


def _pack_topology(topology: Topology) -> bytes:
    global _packed
    if (latest := _packed)[0] is not topology:
        latest = _packed = topology, container.compress(as_decoded(topology).to_json())
    return latest[1]


@lru_cache(maxsize=2)
def _unpack_topology(packed: bytes) -> Topology:
    return decode_topology(container.decompress(memoryview(packed), limits.MAX_TEXT_BYTES))


def _take_share(columns: dict[str, np.ndarray], topology_bytes: int) -> Share:
    with naming("its topology"):
        whole = _unpack_topology(columns.pop("topology").astype("<i8").tobytes()[:topology_bytes])
    links, rates, relays, rooms = map(columns.pop, SHARE_LIMITS)
    require(len(links) == len(rates) and len(relays) == len(rooms), "its share is malformed")
    return Share.of(whole, Amounts(links, rates.view(np.float64)), Amounts(relays, rooms))


def decode_schedule(data: bytes, topology: Topology | None = None) -> Schedule:
    """Raises `InputError` unless the file is whole. Only `verify` says if the schedule is right.

    `topology` is for a file that was encoded without its own.
    """
    has_share = container.format_of(data) == 3
    most = _SHARED_LIMITS if has_share else _COLUMN_LIMITS
    fields, columns = container.unpack(data, _ScheduleFields, most)
    require(fields.method.isprintable() and len(fields.method) <= 200, "the method is malformed")
    require(0 <= fields.epochs < 2**62, "the number of epochs is out of range")
    share = _take_share(columns, fields.topology_bytes) if has_share else None
    whole = share.whole if share else topology
    workload = _workload_from(fields.workload, columns.pop("matrix"), whole)
    certificate = columns.pop("certificate").view(np.float64)
    return Schedule(
        replace(workload, topology=share) if share else workload,
        **columns,
        certificate=certificate if workload.collective == "all-to-all" else certificate != 0,
        method=fields.method,
        epochs=fields.epochs,
        fallback=fields.fallback,
        repeats=fields.repeats,
        period_ps=fields.period_ps,
    )


def save_schedule(schedule: Schedule, path: PathLike) -> str:
    """Write the file, whole or not at all, and return its version."""
    data = encode_schedule(schedule)
    write_atomically(path, data)
    return version_of(data)


def load_schedule(path: PathLike) -> Schedule:
    return load_versioned(path)[0]


def load_versioned(path: PathLike) -> tuple[Schedule, str]:
    with naming(path):
        data = read_bytes(path, limits.MAX_SCHEDULE_BYTES)
        return decode_schedule(data), version_of(data)


def _fields_of(workload: Workload, with_topology: bool) -> _WorkloadFields:
    # Decoding spells a rate of 100 as 100.0, so a schedule keeps its version when saved again.
    return _WorkloadFields(
        as_decoded(workload.topology).to_json().decode() if with_topology else "",
        workload.collective,
        tuple(map(int, workload.hosts)),
        tuple(map(int, workload.ranks)),
        None if workload.size is None else int(workload.size),
        bool(workload.varying),
        tuple(map(int, workload.avoid_links)),
        tuple(map(int, workload.no_relay)),
        float(workload.message_cost_s),
        workload.experts,
        workload.rule,
        float(workload.stream_cost_s) or _NO_COST_S,
    )


def _workload_from(
    fields: _WorkloadFields, matrix: np.ndarray, topology: Topology | None
) -> Workload:
    with naming("its topology"):
        topology = topology or _decoded(fields.topology.encode())
    with naming("its workload"):
        side = sum(fields.ranks) if len(matrix) else 0
        require(side >= 0 and len(matrix) == side**2, "the matrix is not ranks x ranks")
        values = msgspec.structs.asdict(fields)
        values["topology"] = topology
        return check_workload(Workload(**values, matrix=matrix.reshape(side, -1) if side else None))
