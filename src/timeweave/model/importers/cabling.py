"""Ethernet cables between named ports, whose file may not say which devices are hosts."""

from __future__ import annotations

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import Literal, NamedTuple
from unicodedata import normalize

from timeweave.model.documents import require
from timeweave.model.importers.survey import Cable, Survey, brief, natural_order
from timeweave.model.limits import MAX_LINKS

Role = Literal["host", "switch", "other", "fake"]

# The front ports of Cumulus, SONiC, Arista, Cisco, Juniper and Dell switches.
_SWITCH_PORT = re.compile(r"swp\d|ethernet ?\d|etp\d|et\d|eth ?\d+/|[a-z]{2}-\d+/|\w*gig\w* ?\d")
_MANAGEMENT_PORT = re.compile(r"eth0|(mgmt|management|ma|fxp|em|me) ?\d.*")
_LINUX_PORT = re.compile(r"(eth|em|ib|rail|rdma)\d+|en[opsx]\w+|ib[ps]\d\w+|p\d+p\d+")


class Port(NamedTuple):
    device: str
    name: str  # empty if the file does not say


@dataclass
class Cabling:
    roles: dict[str, Role] = field(default_factory=dict)  # those that the file states
    notes: list[str] = field(default_factory=list)
    _cables: list[tuple[Port, Port, float | None]] = field(default_factory=list)
    _far_ends: dict[Port, tuple[Port, float | None]] = field(default_factory=dict)

    def add(self, one: Port, other: Port, gbps: float | None = None) -> None:
        """A cable that is listed twice, as from each of its ends, counts once."""
        ends = [(near, far) for near, far in ((one, other), (other, one)) if near.name]
        if ends and all(self._far_ends.get(near) == (far, gbps) for near, far in ends):
            return
        for near, far in ends:
            require(
                self._far_ends.setdefault(near, (far, gbps)) == (far, gbps),
                f"port {near.name!r} of {near.device!r} is listed with two cables or two rates",
            )
        self._cables.append((one, other, gbps))
        require(len(self._cables) <= MAX_LINKS, f"more than the limit of {MAX_LINKS:,} links")

    def survey(self, named_hosts: Collection[str]) -> Survey:
        require(self._cables, "it lists no cables")
        survey = Survey(notes=self.notes)
        ports = defaultdict(set)
        for cable in self._cables:
            for port in cable[:2]:
                ports[port.device].add(port.name.lower())
        roles = self._roles(set(named_hosts), ports)
        managed = self._management_ports(roles, ports)
        suspects = self._management_switches(managed) - self.roles.keys()
        if kept := self._mostly_in_fabric(suspects, roles, managed):
            names = brief(_sorted(kept))
            self.notes.append(f"kept these switches, though they serve management ports: {names}")
        roles |= dict.fromkeys(suspects - kept, "other")
        _require_one_spelling(roles)
        if left_out := _sorted(name for name, role in roles.items() if role == "other"):
            self.notes.append(f"left out the management network: {brief(left_out)}")
        if fakes := _sorted(name for name, role in roles.items() if role == "fake"):
            self.notes.append(f"left out devices whose function is fake: {brief(fakes)}")
        survey.hosts = {name for name, role in roles.items() if role == "host"}
        survey.switches = {name for name, role in roles.items() if role == "switch"}
        loops, in_band = set(), set()
        for one, other, gbps in self._cables:
            if one.device == other.device:
                loops.add(one.device)
            elif not {roles[one.device], roles[other.device]} <= {"host", "switch"}:
                continue
            elif one in managed or other in managed:
                in_band.add(one.device if one in managed else other.device)
            else:
                survey.cables.append(Cable(one.device, other.device, gbps))
        if loops:
            self.notes.append(f"left out cables from a device to itself: {brief(_sorted(loops))}")
        if in_band:
            self.notes.append(f"left out the management ports of {brief(_sorted(in_band))}")
        survey.turn_upwards()
        return survey

    def _roles(self, named_hosts: set[str], ports: dict[str, set[str]]) -> dict[str, Role]:
        """What the user or the file states, and otherwise what the names of the ports show."""
        roles: dict[str, Role] = {}
        by_ports, unclear = [], []
        for device, names in ports.items():
            if device in named_hosts or device in self.roles:
                roles[device] = "host" if device in named_hosts else self.roles[device]
            elif any(map(is_switch_port, names)):
                roles[device] = "switch"
            elif any(map(_LINUX_PORT.fullmatch, names)):
                roles[device] = "host"
                by_ports.append(device)
            else:
                roles[device] = "switch"
                unclear.append(device)
        if unclear:
            names_text = brief(_sorted(unclear))
            hint = "name all the hosts with --hosts"
            require(named_hosts, f"it does not say if these are hosts: {names_text}; {hint}")
            self.notes.append(f"took these for switches, as --hosts leaves them out: {names_text}")
        if by_ports and not named_hosts:
            names_text = brief(_sorted(by_ports))
            self.notes.append(f"took these for hosts, by the names of their ports: {names_text}")
        return roles

    def _management_ports(
        self, roles: dict[str, Role], ports: dict[str, set[str]]
    ) -> dict[Port, str]:
        """Those of switches, each with the other switch that it is cabled to."""
        return {
            near: far.device
            for one, other, _ in self._cables
            for near, far in ((one, other), (other, one))
            if roles[near.device] == roles[far.device] == "switch"
            and _MANAGEMENT_PORT.fullmatch(near.name.lower())
            and any(map(is_switch_port, ports[near.device]))
        }

    def _management_switches(self, managed: dict[Port, str]) -> set[str]:
        """Those that serve management ports. Their own may be plugged into the fabric."""
        served = Counter(managed.values())
        sure = {far for near, far in managed.items() if served[far] > served[near.device]}
        in_fabric = {
            far.device
            for one, other, _ in self._cables
            for near, far in ((one, other), (other, one))
            if near.device not in sure and not _MANAGEMENT_PORT.fullmatch(near.name.lower())
        }
        return sure | (served.keys() - in_fabric)

    def _mostly_in_fabric(
        self, suspects: set[str], roles: dict[str, Role], managed: dict[Port, str]
    ) -> set[str]:
        """Those with more trunks to the fabric, and hosts of their own, than management ports.

        A tie goes against one that is the second switch of some host.
        """
        trunks, hosts, homes = defaultdict(list), defaultdict(set), defaultdict(set)
        for one, other, _ in self._cables:
            for near, far in (one.device, other.device), (other.device, one.device):
                if (roles[near], roles[far]) == ("switch", "host"):
                    hosts[near].add(far)
                    homes[far].add(near)
                elif roles[near] == roles[far] == "switch" and not {one, other} & managed.keys():
                    trunks[near].append(far)
        fabric: set[str] = set()
        reached = {*hosts, *self.roles} - suspects
        while reached:
            fabric |= reached
            reached = {far for near in reached for far in trunks[near]} - suspects - fabric
        served = Counter(managed.values())

        def is_in_fabric(name: str) -> bool:
            own = sum(homes[host] == {name} for host in hosts[name])
            data = own + sum(far in fabric for far in trunks[name])
            return data >= served[name] + (own < len(hosts[name]))

        return set(filter(is_in_fabric, suspects))


def is_switch_port(name: str) -> bool:
    return bool(_SWITCH_PORT.match(name.lower()))


def _require_one_spelling(devices: Iterable[str]) -> None:
    """Such files are typed, and a slip would make two switches of one."""
    spellings: dict[str, str] = {}
    for name in devices:
        other = spellings.setdefault(normalize("NFKC", name).casefold().strip(". "), name)
        require(other == name, f"{other!a} and {name!a} look like one device; spell them alike")


def _sorted(names: Iterable[str]) -> list[str]:
    return sorted(names, key=natural_order)
