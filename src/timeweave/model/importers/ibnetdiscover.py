"""The output of `ibnetdiscover`: its default layout of records, and the port list of `-p`."""

from __future__ import annotations

import re
from collections import Counter
from dataclasses import dataclass, field

from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.importers.survey import Cable, Survey, brief, natural_order

# What one lane carries once its line code is taken off.
LANE_GBPS = {
    "SDR": 2.0,
    "DDR": 4.0,
    "QDR": 8.0,
    "FDR10": 10.0,
    "FDR": 13.64,
    "EDR": 25.0,
    "HDR": 50.0,
    "NDR": 100.0,
    "XDR": 200.0,
}
MAX_LINE_LENGTH = 1000

SIGNATURE = re.compile(r'^[ \t]*((Switch|Ca|Rt)\s+\d+\s+"|(SW|CA|RT)\s+\d+\s+\d+\s+0x)', re.M)
_RECORD = re.compile(r'(Switch|Ca|Rt)\s+\d+\s+"([^"]+)"\s*(?:#\s*"(.*)".*|#.*)?')
_RECORD_PORT = re.compile(r'\[(\d+)\][^"#]*"([^"]+)"\[(\d+)\](?:.*")?(.*)')
_END = r"(SW|CA|RT)\s+\d+\s+(\d+)\s+(0x[0-9a-fA-F]+)"
_PORT_LINE = re.compile(rf"{_END}\s+([^-']*)-\s+{_END}\s*\(\s*'(.*?)'\s+-\s+'(.*)'\s*\)")
_IDLE_PORT_LINE = re.compile(rf"{_END}\s+[^-']*'.*'")
_SPEED = re.compile(r"\b(1|2|4|8|12)x\s*(\w+)", re.I)
_SWITCH_NAME = re.compile(r"MF0;([^:]+):[^/]*((?:/[^/]+)*?)(?:/U1)?")
# An adapter keeps its maker's description until its host writes one.
_NOT_A_HOST_NAME = re.compile(
    r"MT\d{4,5}|Mellanox|ConnectX.*|NVIDIA|QLogic|Intel|HCA-\d+|mlx\d_\d+|localhost(\..*)?|\W*"
    r"|\(none\)",
    re.I,
)
_DEVICE = re.compile(r"HCA-\d+|(mlx\d|hfi\d|mlx5_bond)_\d+|(ib|qib|mthca|roce)[a-z]?\d\w*", re.I)
# These say nothing of cables: comments, a record's numbers, and the headings of a chassis.
_REMARK = re.compile(r"|#.*|(vendid|devid|\w+guid)=\S+\s*(#.*)?|(Non-)?Chassis\b.*|Hostname:.*")
_NODE_OR_PORT = re.compile(
    r'^\[\d+\]|^(Switch|Ca|Rt|SW|CA|RT)\s+\d|"[A-Z]-[0-9a-f]{8}|\d\s+0x\w{8}'
)

Port = tuple[str, int]  # a node's GUID, and a port's number


@dataclass
class _Fabric:
    adapters: dict[str, str] = field(default_factory=dict)  # GUID: description
    switches: dict[str, str] = field(default_factory=dict)
    cables: dict[tuple[Port, Port], float | None] = field(default_factory=dict)
    skipped: list[str] = field(default_factory=list)  # lines, with their numbers

    def add_node(self, kind: str, guid: str, description: str) -> None:
        (self.adapters if kind.upper() == "CA" else self.switches)[guid] = description.strip()

    def add_cable(self, one: Port, other: Port, remark: str) -> None:
        """Each end lists the cable. If they disagree on its rate, the slower one holds."""
        speed = _SPEED.search(remark)
        gbps = speed and int(speed[1]) * LANE_GBPS.get(speed[2].upper(), 0)
        ends = (min(one, other), max(one, other))
        self.cables[ends] = min(filter(None, (gbps, self.cables.get(ends))), default=None)


def read_ibnetdiscover(text: str, keep_unnamed: bool = False) -> Survey:
    fabric = _parse(text)
    require(fabric.cables, "it lists no links; run ibnetdiscover on a host whose port is up")
    survey = Survey()
    if skipped := fabric.skipped:
        survey.notes.append(f"skipped {len(skipped)} lines of other text, first {skipped[0]}")
    hosts = _name_hosts(fabric, keep_unnamed, survey.notes)
    require(hosts, "no adapter names its host; pass --keep-unnamed to make each one a host")
    switches = _name_switches(fabric, set(hosts.values()))
    survey.hosts, survey.switches = set(hosts.values()), set(switches.values())
    names = hosts | switches
    for ((one, _), (other, _)), gbps in fabric.cables.items():
        if one in names and names[one] == names.get(other):
            survey.notes.append(f"left out a cable from {names[one]} to itself")
        elif one in names and other in names:
            survey.cables.append(Cable(names[one], names[other], gbps))
    survey.turn_upwards()
    return survey


def _parse(text: str) -> _Fabric:
    """Other text, such as a warning, is skipped unless it may tell of a node or a port."""
    fabric, current = _Fabric(), ""
    for number, line in enumerate(map(str.strip, text.splitlines()), 1):
        require(len(line) <= MAX_LINE_LENGTH, f"line {number} is too long for ibnetdiscover's")
        if match := _RECORD.fullmatch(line):
            current = match[2]
            fabric.add_node(match[1], current, match[3] or "")
        elif current and (match := _RECORD_PORT.fullmatch(line)):
            fabric.add_cable((current, int(match[1])), (match[2], int(match[3])), match[4])
        elif match := _PORT_LINE.fullmatch(line):
            kind, port, guid, speed, far_kind, far_port, far_guid, name, far_name = match.groups()
            fabric.add_node(kind, guid, name)
            fabric.add_node(far_kind, far_guid, far_name)
            fabric.add_cable((guid, int(port)), (far_guid, int(far_port)), speed)
        elif not _REMARK.fullmatch(line) and not _IDLE_PORT_LINE.fullmatch(line):
            harmless = line.startswith("ibwarn:") or not _NODE_OR_PORT.search(line)
            require(harmless, f"line {number} is malformed: {line[:100]!r}")
            fabric.skipped.append(f"line {number}: {line[:100]!r}")
    ports = Counter(port for ends in fabric.cables for port in ends)
    for (guid, port), count in ports.items():
        if guid not in fabric.adapters and guid not in fabric.switches:
            raise InputError(
                f"a link leads to {guid!r}, which has no record; is the file cut short?"
            )
        require(count == 1, f"port {port} of {guid!r} has {count} cables; are two scans mixed?")
    return fabric


def _name_hosts(fabric: _Fabric, keep_unnamed: bool, notes: list[str]) -> dict[str, str]:
    """The host of each adapter. A description is a host's name and then a device's."""
    # Two machines that share a name would otherwise become one host with both's ports.
    described = {guid: _host_and_device(text) for guid, text in fabric.adapters.items()}
    devices = Counter(
        (*described[guid], port)
        for ends in fabric.cables
        for guid, port in ends
        if guid in described
    )
    shared = {name for (name, _, _), count in devices.items() if count > 1}
    hosts, unnamed, offload = {}, Counter[str](), 0
    for guid, description in fabric.adapters.items():
        name = next(iter(description.split()), "")
        if "aggregation node" in description.lower():
            offload += 1
        elif _plain(name) in shared or _names_no_host(description):
            unnamed[name] += 1
            if keep_unnamed:
                hosts[guid] = f"hca-{_digits(guid)}"
        else:
            hosts[guid] = _plain(name)
    doubtful = Counter(hosts[g] for g in hosts if not _DEVICE.fullmatch(described[g][1]))
    if joined := sorted((name for name, count in doubtful.items() if count > 1), key=natural_order):
        notes.append(f"took adapters whose descriptions start alike for one host: {brief(joined)}")
    if offload:
        notes.append(f"left out {offload} aggregation nodes, which are parts of switches")
    if unnamed:
        kinds = ", ".join(f"{count} x {name!r}" for name, count in unnamed.most_common(5))
        fate = "each is a host of its own" if keep_unnamed else "left out; see --keep-unnamed"
        notes.append(f"{unnamed.total()} adapters name no single host ({kinds}): {fate}")
    return hosts


def _host_and_device(description: str) -> tuple[str, str]:
    name, *rest = description.split() or [""]
    return _plain(name), next(filter(_DEVICE.fullmatch, rest), " ".join(rest))


def _names_no_host(description: str) -> bool:
    name = next(iter(description.split()), "")
    return bool(_NOT_A_HOST_NAME.fullmatch(name) or _DEVICE.fullmatch(description))


def _name_switches(fabric: _Fabric, taken: set[str]) -> dict[str, str]:
    names = {}
    for guid, description in fabric.switches.items():
        managed = _SWITCH_NAME.fullmatch(description)
        names[guid] = _plain(managed[1] + managed[2] if managed else description) or "switch"
    uses = Counter([*names.values(), *taken])
    return {g: name if uses[name] == 1 else f"{name}-{_digits(g)}" for g, name in names.items()}


def _plain(description: str) -> str:
    """A name that can stand in a host list."""
    return re.sub(r"[^\w.-]+", "-", description).strip("-")


def _digits(guid: str) -> str:
    return _plain(re.sub(r"^(0x|\w-)", "", guid))
