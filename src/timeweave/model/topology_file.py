"""Reads and writes topology.json."""

from __future__ import annotations

from pathlib import Path
from typing import Literal

import msgspec

from timeweave.model import limits
from timeweave.model.documents import (
    PathLike,
    convert,
    naming,
    parse_json,
    read_bytes,
    require,
    write_atomically,
)
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.topology_checks import check_topology

FILE_NAMES = ("topology.json", "topology.yaml", "topology.yml")


class _TopologyFile(msgspec.Struct, forbid_unknown_fields=True):
    hosts: tuple[Host, ...]
    links: tuple[Link, ...] = ()
    switches: tuple[Switch, ...] = ()
    routing: Literal["static", "ecmp"] = "static"


def load_topology(path: PathLike) -> Topology:
    """Read a JSON topology, a YAML one in the short form, or the one in a workload folder."""
    path = Path(path)
    if path.is_dir():
        found = [name for name in FILE_NAMES if (path / name).exists()]
        require(found, f"{path} has no topology.json or topology.yaml")
        require(len(found) == 1, f"{path} has both {' and '.join(found)}; keep only one")
        path /= found[0]
    with naming(path):
        if path.suffix.lower() in (".yaml", ".yml"):
            from timeweave.model.short_form import expand_short_form  # agents need no YAML

            return check_topology(expand_short_form(read_bytes(path)))
        return decode_topology(read_bytes(path))


def decode_topology(data: bytes) -> Topology:
    require(len(data) <= limits.MAX_TEXT_BYTES, "the topology is larger than the limit of 64 MiB")
    file = convert(parse_json(data), _TopologyFile)
    return check_topology(Topology(file.hosts, file.links, file.switches, file.routing))


def as_decoded(topology: Topology) -> Topology:
    """What decoding its JSON would give. With no repeated keys to look for, it is quick."""
    file = msgspec.json.decode(topology.to_json(), type=_TopologyFile)
    return check_topology(Topology(file.hosts, file.links, file.switches, file.routing))


def save_topology(topology: Topology, path: PathLike) -> None:
    """Write JSON with one entry to a line, so that people can edit and compare it."""
    sections = [
        b'"%s": [\n  %s\n]' % (key.encode(), b",\n  ".join(map(msgspec.json.encode, value)))
        if isinstance(value, list)
        else b'"%s": %s' % (key.encode(), msgspec.json.encode(value))
        for key, value in msgspec.json.decode(topology.to_json()).items()
    ]
    write_atomically(path, b"{\n" + b",\n".join(sections) + b"\n}\n")
