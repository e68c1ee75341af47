"""Slurm's topology.conf and `scontrol show topology`, for each of its plugins."""

from __future__ import annotations

import graphlib
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import product
from math import prod

from timeweave.errors import InputError
from timeweave.model import hostlist
from timeweave.model.documents import first_repeat, naming, require, unknown
from timeweave.model.importers.survey import Cable, Survey, unused_name
from timeweave.model.limits import MAX_HOSTS, MAX_LINKS

SIGNATURE = re.compile(r"^[ \t]*((Switch|Block|Ring|Torus)Name|AlphaStepRank)[ \t]*=", re.M | re.I)
FLAT = "a flat topology lists no nodes"
KEYS = (
    *("SwitchName", "Switches", "Nodes", "LinkSpeed", "Level"),
    *("BlockName", "BlockIndex", "BlockSize", "BlockSizes", "AggregatedBlock"),
    *("RingName", "RingIndex", "RingSize"),
    *("TorusName", "Dims", "PlacementDims", "Anchors", "AlphaStepRank"),
)
_SETTING = re.compile(r'\s*(\w+)\s*=\s*(?!\w+=)("[^"]*"|[^\s"]*)')


@dataclass
class _Switch:
    place: str
    hosts: list[str]
    children: list[str]
    link_speed: str


def read_slurm(text: str) -> Survey:
    """Slurm knows no rates (`LinkSpeed` has no unit), so every cable's is left to ask."""
    entries = []
    for number, line in _lines(text):
        with naming(f"line {number}"):
            entries.append((f"line {number}", _settings(line)))
    keys = {key for _, settings in entries for key in settings}
    require(
        "alphasteprank" not in keys,
        f"{FLAT}; import the output of ibnetdiscover or lldpctl, or run `timeweave survey`",
    )
    return _tori(entries) if "torusname" in keys else survey_of(entries)


def _tori(entries: Iterable[tuple[str, dict[str, str]]]) -> Survey:
    """`scontrol` sorts a torus's nodes by name, so their cells can be known only if it is full."""
    survey, advice = Survey(), "import the output of `scontrol show topoconf`"
    for place, settings in entries:
        with naming(place):
            require("torusname" in settings, "it has no TorusName; import one topology")
            if "placementdims" in settings:  # a rule for the scheduler
                continue
            dims = settings.get("dims", "")
            require(re.fullmatch(r"([0-9]{1,5}x){2}[0-9]{1,5}", dims), "Dims must be like 4x4x2")
            sides, hosts = (
                list(map(int, dims.split("x"))),
                hostlist.expand(settings.get("nodes", "")),
            )
            require(
                len(hosts) == prod(sides),
                f"it does not say which of {prod(sides)} cells its nodes fill; {advice}",
            )
            twice = first_repeat([*survey.hosts, *hosts])
            require(twice is None, f"{twice!r} is listed twice")
            survey.hosts.update(hosts)
            require(len(survey.hosts) <= MAX_HOSTS, f"more than the limit of {MAX_HOSTS:,} hosts")
            cells = (cell[::-1] for cell in product(*map(range, sides[::-1])))
            survey.cables += torus_cables(dict(zip(cells, hosts, strict=True)), sides)
    survey.notes.append(
        f"the nodes were laid out in the order of their names, with x changing fastest. If Slurm's "
        f"topology.yaml has another order, or regions, {advice}"
    )
    return survey


def torus_cables(cells: Mapping[tuple[int, ...], str], sides: Sequence[int]) -> Iterator[Cable]:
    """Each node is cabled to the next along every axis, where that cell has one."""
    for cell, host in cells.items():
        for axis, side in enumerate(sides):
            beside = (*cell[:axis], (cell[axis] + 1) % side, *cell[axis + 1 :])
            if beside in cells and (side > 2 or beside > cell):
                yield Cable(host, cells[beside])


def survey_of(entries: Iterable[tuple[str, dict[str, str]]]) -> Survey:
    """Each entry is its place in the file, and topology.conf's settings with lower-case keys."""
    switches: dict[str, _Switch] = {}
    kinds, listed = set(), 0
    for place, settings in entries:
        with naming(place):
            keys = settings.keys() & {"switchname", "blockname", "ringname"}
            if not keys:
                about_blocks = {"blocksizes", "aggregatedblock"} & settings.keys()
                require(about_blocks, "it has no SwitchName, BlockName or RingName")
                continue
            kinds |= keys
            require(len(kinds) == 1, "it mixes switches, blocks or rings; import one topology")
            name = settings[keys.pop()]
            require(name not in switches, f"{name!r} is defined twice")
            hosts, children = (
                list(dict.fromkeys(hostlist.expand(settings.get(key, ""))))
                for key in ("nodes", "switches")
            )
            require("switchname" in kinds or not children, "only a switch may list Switches")
            is_leaf = settings.get("level", "0") == "0"
            require(is_leaf or children or not hosts, "a switch above level 0 lists no Switches")
            listed += len(hosts) + len(children)
            require(listed <= 16 * MAX_LINKS, f"more than {16 * MAX_LINKS:,} names are listed")
            switches[name] = _Switch(place, hosts, children, settings.get("linkspeed", ""))
    survey = Survey()
    if any(switch.link_speed for switch in switches.values()):
        survey.notes.append("LinkSpeed has no unit, so no rate was taken from it")
    if "ringname" in kinds:
        for hosts in (ring.hosts for ring in switches.values()):
            survey.hosts.update(hosts)
            survey.cables += map(Cable, hosts, hosts[1:] + hosts[:1] * (len(hosts) > 2))
        return survey
    blocks = list(switches) if "blockname" in kinds else []
    if len(blocks) > 1:
        taken = {*switches, *(host for switch in switches.values() for host in switch.hosts)}
        core = unused_name("core", taken)
        switches[core] = _Switch(core, [], blocks, "")
        survey.notes.append(f"Slurm does not say what joins blocks: each has one uplink to {core}")
    _connect(switches, survey)
    return survey


def _lines(text: str) -> Iterator[tuple[int, str]]:
    """Lines without comments, joined where one ends in a backslash."""
    pending: list[str] = []
    for number, line in enumerate([*text.splitlines(), ""], 1):
        line = line.partition("#")[0].rstrip()
        pending.append(line.lstrip() if pending and pending[-1].endswith(",") else line)
        if line.endswith("\\"):
            pending[-1] = pending[-1][:-1]
            continue
        if whole := "".join(pending).strip():
            yield number - len(pending) + 1, whole
        pending = []


def _settings(line: str) -> dict[str, str]:
    require(line.split()[0].lower() != "include", "Include is not followed; join the files first")
    settings: dict[str, str] = {}
    position = 0
    while position < len(line):
        match = _SETTING.match(line, position)
        if not match:
            raise InputError(f"expected Key=value at {line[position:].strip()[:60]!r}")
        key, value, position = match[1].lower(), match[2].strip('"'), match.end()
        if key not in map(str.lower, KEYS):
            raise unknown("key", match[1], KEYS)
        require("=" not in value, f"the value of {match[1]} holds another key; see to its quotes")
        require(key not in settings, f"{match[1]} appears twice")
        if value not in ("", "(null)"):
            settings[key] = value
    return settings


def _connect(switches: dict[str, _Switch], survey: Survey) -> None:
    """`scontrol` lists every host below a switch; only those below none of its children attach."""
    for switch in switches.values():
        with naming(switch.place):
            for child in switch.children:
                if child not in switches:
                    raise unknown("switch", child, switches)
            for host in switch.hosts:
                require(host not in switches, f"{host!r} names both a node and a switch")
    sorter = graphlib.TopologicalSorter({name: s.children for name, s in switches.items()})
    try:
        upwards = list(sorter.static_order())
    except graphlib.CycleError as error:
        raise InputError(f"switches contain each other: {', '.join(error.args[1])}") from None
    bit: dict[str, int] = {}
    below: dict[str, int] = {}  # a bit for each host
    level: dict[str, int] = {}
    for name in upwards:
        switch, inherited = switches[name], 0
        level[name] = 1 + max((level[child] for child in switch.children), default=-1)
        for child in switch.children:
            inherited |= below[child]
            tier = f"{level[child]:03} {switches[child].link_speed}"
            survey.cables.append(Cable(child, name, tier=tier))
        below[name] = inherited
        for host in switch.hosts:
            mask = bit.setdefault(host, 1 << len(bit))
            if not inherited & mask:
                below[name] |= mask
                survey.cables.append(Cable(host, name, tier=switch.link_speed))
        require(len(survey.cables) <= MAX_LINKS, f"more than the limit of {MAX_LINKS:,} links")
        require(len(bit) <= MAX_HOSTS, f"more than the limit of {MAX_HOSTS:,} hosts")
    survey.hosts, survey.switches = set(bit), set(switches)
