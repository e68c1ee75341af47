"""What `lldpctl -f json` or `-f json0` printed on each of several machines."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping
from typing import Any, NamedTuple

from timeweave.errors import InputError
from timeweave.model.documents import first_repeat, naming, require
from timeweave.model.importers.cabling import Cabling, Port, is_switch_port
from timeweave.model.importers.survey import brief, natural_order


class _Heard(NamedTuple):
    near: Port  # its device is as the file is named
    system: str  # the neighbour's own name, if it has one
    chassis: str
    port: str


def is_lldp(document: Any) -> bool:
    return isinstance(document, dict) and "lldp" in document


def read_lldp(documents: Mapping[str, Any]) -> Cabling:
    """The keys are the machines' names, which lldpctl does not print.

    No rate is taken, since a port's medium is the nearest that the sender's software knows.
    """
    cabling, heard = Cabling(), []
    for name, document in documents.items():
        with naming(name):
            heard += _neighbours(name, document)
    silent = sorted(documents.keys() - {it.near.device for it in heard}, key=natural_order)
    heard = _on_own_cables(heard, cabling.notes)
    names = _device_names(documents, heard, cabling.notes)
    seen: dict[tuple[str, str], list[tuple[Port, Port]]] = defaultdict(list)
    for it in heard:
        near = Port(names[it.near.device, ""], it.near.name)
        far = Port(names[it.system, it.chassis], it.port)
        if far.device != near.device:  # not its own adapter's other function, or a bridge's echo
            seen[near.device, far.device].append((near, far))
    # The two ends of a cable may spell its ports differently, so one end's list stands for both.
    for (machine, neighbour), cables in seen.items():
        if (len(cables), machine) > (len(seen.get((neighbour, machine), ())), neighbour):
            for near, far in cables:
                cabling.add(near, far)
    if silent:
        cabling.notes.append(f"these machines heard no neighbour: {brief(silent)}")
    return cabling


def _on_own_cables(heard: list[_Heard], notes: list[str]) -> list[_Heard]:
    """Without adapters' own agents, and what was heard through a switch that passes LLDP on."""
    named = {it.near for it in heard if it.system}
    if extra := {it for it in heard if not it.system and it.near in named}:
        ids = brief(sorted({it.chassis for it in extra}))
        notes.append(f"took these for adapters of a named neighbour on the same port: {ids}")
    heard = [it for it in dict.fromkeys(heard) if it not in extra]
    others = [it for it in heard if _short_name(it.system) != _short_name(it.near.device)]
    hears, is_heard = Counter(it.near for it in others), Counter(it[1:] for it in others)
    if shared := {it for it in others if hears[it.near] > 1 or is_heard[it[1:]] > 1}:
        ports = brief(sorted({":".join(it.near) for it in shared}, key=natural_order))
        notes.append(f"left out ports that an unseen switch joins to several neighbours: {ports}")
    return [it for it in heard if it not in shared]


def _device_names(
    machines: Collection[str], heard: list[_Heard], notes: list[str]
) -> dict[tuple[str, str], str]:
    """By system name and chassis id, of which a file has only the first.

    A device has its short name, unless another shares that.
    """
    names: dict[tuple[str, str], str] = {}
    namesakes: dict[str, list[_Heard]] = defaultdict(list)
    for it in heard:
        names[it.system, it.chassis] = short = _short_name(it.system) or it.chassis
        namesakes[short].append(it)
    ids = {short: {(it.system, it.chassis) for it in own} for short, own in namesakes.items()}
    shared = {short: ids[short] for short, own in namesakes.items() if _differ(own, short)}
    joined = (it for it in ids.keys() - shared if len({chassis for _, chassis in ids[it]}) > 1)
    if hosts := sorted(joined, key=natural_order):
        notes.append(f"took these for hosts with a chassis id for each port: {brief(hosts)}")
    for devices in shared.values():
        uses = Counter(system for system, _ in devices)
        names |= {it: it[0] if uses[it[0]] == 1 else "-".join(it) for it in devices}
    for machine in machines:
        names[machine, ""] = short = _short_name(machine)
        if short in shared:
            choices = sorted(names[it] for it in shared[short])
            hint = "give the devices names of their own, or name the file as one of those"
            require(machine in choices, f"{machine} could be any of {brief(choices)}: {hint}")
            names[machine, ""] = machine
    twice = first_repeat(names[machine, ""] for machine in machines)
    require(twice is None, f"two files are named for the machine {twice!r}")
    if apart := sorted(names[it] for devices in shared.values() for it in devices):
        notes.append(f"kept apart devices that share a name: {brief(apart)}")
    return names


def _differ(namesakes: list[_Heard], short: str) -> bool:
    """A host's adapters may each have their own chassis id, but no two have the same port."""
    ports = {(it.chassis, it.port) for it in namesakes}
    chassis, names = map(set, zip(*ports, strict=True))
    is_one_host = len(names) == len(ports) and not any(map(is_switch_port, names))
    has_domains = len({it.system for it in namesakes} - {short}) > 1
    return has_domains or (len(chassis) > 1 and not is_one_host)


def _neighbours(machine: str, document: Any) -> list[_Heard]:
    try:
        return [
            _Heard(Port(machine, name), *_far_end(interface))
            for root in _listed(document["lldp"])
            for name, interface in _named(root.get("interface", []))
        ]
    except (KeyError, IndexError, TypeError, ValueError, AttributeError):
        raise InputError("not laid out as `lldpctl -f json` prints it") from None


def _far_end(interface: Any) -> tuple[str, str, str]:
    ((name, chassis),) = _named(interface["chassis"])
    (port,) = _listed(interface["port"])
    (port_id,) = _listed(port["id"])
    # lldpd identifies a port by its MAC address, and puts the port's name in the description.
    port_name = _text(port["descr"] if port_id["type"] == "mac" and "descr" in port else port_id)
    return name, _text(chassis["id"]).replace(":", "-"), port_name


def _named(value: Any) -> Iterator[tuple[str, Any]]:
    """`json` makes an entry's name its key, if it has one, and `json0` makes it a field."""
    for entry in _listed(value):
        if "id" in entry or "via" in entry:
            yield _text(entry.get("name", "")), entry
        else:
            yield from entry.items()


def _listed(value: Any) -> list[Any]:
    """`json` drops the list round a single entry."""
    return value if isinstance(value, list) else [value]


def _text(value: Any) -> str:
    first = _listed(value)[0]
    return str(first["value"] if isinstance(first, dict) else first)


def _short_name(name: str) -> str:
    """As an agent names its host."""
    return name.partition(".")[0]
