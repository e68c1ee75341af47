"""Slurm's topology.yaml: a list of named topologies, each a tree, blocks, rings or tori."""

from __future__ import annotations

import re
from itertools import product
from math import prod
from typing import Any

import msgspec

from timeweave.errors import InputError
from timeweave.model import hostlist
from timeweave.model.documents import convert, first_repeat, naming, require, unknown
from timeweave.model.importers.slurm import FLAT, survey_of, torus_cables
from timeweave.model.importers.survey import Survey
from timeweave.model.limits import MAX_HOSTS
from timeweave.model.yaml_text import parse_yaml

# A list, in one of whose entries `topology` is a key.
SIGNATURE = re.compile(
    r"""\A(?>\s|[#%].*|---)*+[-\[](?s:.*?)(?<![\w./-])topology["']?[ \t]*:""",
)
Names = str | list[str] | None


class _Entry(msgspec.Struct, forbid_unknown_fields=True):
    pass


class _Switch(_Entry):
    switch: str
    children: Names = None
    nodes: Names = None


class _Block(_Entry):
    block: str
    nodes: Names = None


class _Ring(_Entry):
    ring: str
    nodes: Names = None


class _Tree(_Entry):
    switches: list[_Switch]


class _Blocks(_Entry):
    blocks: list[_Block]
    block_sizes: Any = None  # like `placements`, a rule for the scheduler and not a cable


class _Rings(_Entry):
    rings: list[_Ring]


class _Point(_Entry):
    x: int = 0
    y: int = 0
    z: int = 0


class _Region(_Entry):
    anchor: _Point
    dims: _Point
    nodes: Names = None


class _Torus(_Entry):
    name: str
    dims: _Point
    nodes: Names = None
    regions: list[_Region] = []
    placements: Any = None


class _Tori(_Entry):
    toruses: list[_Torus]


class _Topology(_Entry):
    topology: str
    cluster_default: bool = False
    enable_one_node_select: bool = False
    tree: _Tree | None = None
    block: _Blocks | None = None
    ring: _Rings | None = None
    torus3d: _Tori | None = None
    flat: Any = None


def read_slurm_yaml(text: str, name: str | None = None) -> Survey:
    """The topology of that name; or else the only one, or the cluster's default."""
    listed = convert(parse_yaml(text.encode()), list[_Topology])
    names = [each.topology for each in listed]
    require(first_repeat(names) is None, f"the topology {first_repeat(names)!r} is defined twice")
    if name is None:
        defaults = [each.topology for each in listed if each.cluster_default or len(listed) == 1]
        require(defaults, f"none of {', '.join(names)} is the default; choose with --topology")
        name = defaults[0]
    if name not in names:
        raise unknown("topology", name, names)
    with naming(name):
        survey = _survey(listed[names.index(name)])
    if others := [other for other in names if other != name]:
        survey.notes.append(f"read {name} and left out {', '.join(others)}; see --topology")
    return survey


def _survey(chosen: _Topology) -> Survey:
    kinds = (chosen.tree, chosen.block, chosen.ring, chosen.torus3d, chosen.flat)
    require(sum(map(bool, kinds)) == 1, "give exactly one of tree, block, ring, torus3d and flat")
    if chosen.torus3d:
        survey = Survey()
        for torus in chosen.torus3d.toruses:
            with naming(torus.name):
                _add_torus(torus, survey)
        return survey
    if chosen.tree:
        units = [("switch", s.switch, s.nodes, s.children) for s in chosen.tree.switches]
    elif chosen.block:
        units = [("block", b.block, b.nodes, None) for b in chosen.block.blocks]
    elif chosen.ring:
        units = [("ring", r.ring, r.nodes, None) for r in chosen.ring.rings]
    else:
        raise InputError(f"{FLAT}; choose another with --topology")
    return survey_of(
        (f"{kind} {name}", {f"{kind}name": name, "nodes": _text(nodes), "switches": _text(below)})
        for kind, name, nodes, below in units
    )


def _text(names: Names) -> str:
    return ",".join(names) if isinstance(names, list) else names or ""


def _add_torus(torus: _Torus, survey: Survey) -> None:
    require(not (torus.nodes and torus.regions), "give nodes or regions, not both")
    sides = msgspec.structs.astuple(torus.dims)
    require(min(sides) > 0 and prod(sides) <= MAX_HOSTS, f"dims must make 1 to {MAX_HOSTS:,} cells")
    cells: dict[tuple[int, ...], str] = {}
    for region in torus.regions or [_Region(_Point(), torus.dims, torus.nodes)]:
        corner, extent = map(msgspec.structs.astuple, (region.anchor, region.dims))
        spans = [range(low, low + length) for low, length in zip(corner, extent, strict=True)]
        inside = (0 <= s.start < s.stop <= side for s, side in zip(spans, sides, strict=True))
        require(all(inside), "a region does not fit in the torus")
        hosts = hostlist.expand(_text(region.nodes))
        require(len(hosts) <= prod(extent), f"{len(hosts)} nodes do not fit {prod(extent)} cells")
        for host, (z, y, x) in zip(hosts, product(*spans[::-1]), strict=False):
            require((x, y, z) not in cells, "two regions overlap")
            require(host not in survey.hosts, f"{host!r} is listed twice")
            cells[x, y, z] = host
            survey.hosts.add(host)
        require(len(survey.hosts) <= MAX_HOSTS, f"more than the limit of {MAX_HOSTS:,} hosts")
    survey.cables += torus_cables(cells, sides)
