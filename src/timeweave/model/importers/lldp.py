"""What `lldpctl -f json` or `-f json0` printed on each of several machines."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, NamedTuple, TypeVar

from timeweave.errors import InputError
from timeweave.model.documents import first_repeat, naming, require
from timeweave.model.importers.cabling import Cabling, Port, is_switch_port
from timeweave.model.importers.survey import Survey, brief, natural_order

_Item = TypeVar("_Item")


class _Heard(NamedTuple):
    near: Port  # its device is as the file is named
    system: str  # the neighbour's own name, if it has one
    chassis: str
    port: str

    @property
    def is_echo(self) -> bool:
        """Whether the neighbour has the machine's own name, with or without its domain."""
        return len({self.system, self.near.device} - {_short_name(self.system)}) < 2 and (
            _short_name(self.system) == _short_name(self.near.device)
        )


def is_lldp(document: Any) -> bool:
    return isinstance(document, dict) and "lldp" in document


def read_lldp(
    documents: Mapping[str, Any],
    merged: Collection[str],
    hosts: Collection[str],
    without: Collection[str],
) -> Survey:
    """The keys are the machines' names, which lldpctl does not print.

    Each of the `merged` names is one host, however many chassis ids it has. A name need not be
    clear if it is about to be left out: as one of `without`, or as a host that `hosts` omits.
    No rate is taken, since a port's medium is the nearest that the sender's software knows.
    """
    cabling, heard = Cabling(), []
    for name, document in documents.items():
        with naming(name):
            heard += _neighbours(name, document)
    silent = sorted(documents.keys() - {it.near.device for it in heard}, key=natural_order)
    heard = _on_own_cables(heard, cabling.notes)
    names, unclear = _device_names(documents, heard, set(map(_short_name, merged)), cabling.notes)
    seen: dict[tuple[str, str], list[tuple[Port, Port]]] = defaultdict(list)
    echoes = set()  # of its own adapter's other function, or from a bridge
    for it in heard:
        near = Port(names[it.near.device, ""], it.near.name)
        far = Port(names[it.system, it.chassis], it.port)
        if far.device == near.device:
            echoes.add(":".join(near))
        else:
            seen[near.device, far.device].append((near, far))
    # The two ends of a cable may spell its ports differently, so one end's list stands for both.
    for (machine, neighbour), cables in seen.items():
        if (len(cables), machine) > (len(seen.get((neighbour, machine), ())), neighbour):
            for near, far in cables:
                cabling.add(near, far)
    if echoes:
        ports = brief(sorted(echoes, key=natural_order))
        cabling.notes.append(f"left out what these ports heard under their own name: {ports}")
    if silent:
        cabling.notes.append(f"these machines heard no neighbour: {brief(silent)}")
    survey = cabling.survey(hosts)
    left_out = survey.hosts.difference(hosts or survey.hosts).union(without)
    unclear = [name for name in unclear if name not in left_out]
    require(
        not unclear,
        f"each of these names has several chassis ids, so it could be one host or several: "
        f"{brief(unclear)}. Rename hosts that share a name. For a single host, include its own "
        "file with all of its cables, or name it with --merge",
    )
    return survey


def _on_own_cables(heard: list[_Heard], notes: list[str]) -> list[_Heard]:
    """Without adapters' own agents, and what was heard through a switch that passes LLDP on."""
    named = {it.near for it in heard if it.system}
    if extra := {it for it in heard if not it.system and it.near in named}:
        ids = brief(sorted({it.chassis for it in extra}))
        notes.append(f"took these for adapters of a named neighbour on the same port: {ids}")
    heard = [it for it in dict.fromkeys(heard) if it not in extra]
    others = [it for it in heard if not it.is_echo]
    hears, is_heard = Counter(it.near for it in others), Counter(it[1:] for it in others)
    if shared := {it for it in others if hears[it.near] > 1 or is_heard[it[1:]] > 1}:
        ports = brief(sorted({":".join(it.near) for it in shared}, key=natural_order))
        notes.append(f"left out ports that an unseen switch joins to several neighbours: {ports}")
    return [it for it in heard if it not in shared]


def _device_names(
    machines: Collection[str], heard: list[_Heard], merged: set[str], notes: list[str]
) -> tuple[dict[tuple[str, str], str], list[str]]:
    """By system name and chassis id, of which a file has only the first.

    A device has its short name, unless another shares that. Also returns the names that could be
    one host or several.
    """
    names = {(it.system, it.chassis): _short_name(it.system) or it.chassis for it in heard}
    names |= {(machine, ""): _short_name(machine) for machine in machines}
    files = _grouped(machines, _short_name)
    own = _grouped(heard, lambda it: _short_name(it.near.device))
    namesakes = _grouped(heard, lambda it: names[it.system, it.chassis])
    joined: list[str] = []
    unclear: list[str] = []
    apart: set[str] = set()
    for short in sorted({*files, *namesakes}, key=natural_order):
        devices = {short: namesakes[short]}
        if _has_domains(short, files[short], own[short], namesakes[short]):
            devices = _grouped(namesakes[short], lambda it: it.system)
            devices |= {it: devices[it] for it in files[short] if it != short}
        for name, sightings in list(devices.items()):
            if len({it.chassis for it in sightings}) < 2:
                continue
            could_be_one = _could_be_one_host(sightings)
            if short in merged or (could_be_one and _are_mutual(own[short], sightings)):
                why = "it has a switch's ports, or two of one name"
                require(could_be_one, f"--merge: {name} cannot be one host, since {why}")
                joined.append(name)
            elif could_be_one and any(map(str.isdigit, short)):  # no default, such as `localhost`
                unclear.append(name)
            else:
                del devices[name]
                devices |= _grouped(sightings, lambda it: f"{it.system}-{it.chassis}")
        if len(devices) > 1:
            apart |= devices.keys()
            names |= {(it.system, it.chassis): name for name in devices for it in devices[name]}
            for machine in files[short]:
                _require_own_name(machine, own[short], devices)
                names[machine, ""] = machine
    twice = first_repeat(names[machine, ""] for machine in machines)
    require(twice is None, f"two files are named for the machine {twice!r}")
    if joined:
        notes.append(f"took these for hosts with a chassis id for each port: {brief(joined)}")
    if apart:
        notes.append(f"kept apart devices that share a name: {brief(sorted(apart))}")
    return names, unclear


def _has_domains(short: str, files: list[str], own: list[_Heard], sightings: list[_Heard]) -> bool:
    """A file may be named in another domain than its machine, as for the management network."""
    full_names = {it.system for it in sightings}
    if len(files) > 1 or not _are_mutual(own, sightings):
        full_names.update(files)
    return len(full_names - {short, ""}) > 1


def _could_be_one_host(sightings: list[_Heard]) -> bool:
    """A host's adapters may each have their own chassis id, but no two have the same port."""
    ports = [port for _, port in {(it.chassis, it.port) for it in sightings}]
    return len(set(ports)) == len(ports) and not any(map(is_switch_port, ports))


def _are_mutual(own: list[_Heard], sightings: list[_Heard]) -> bool:
    """Whether a machine's own file has a cable to each of those that heard a device."""
    hearers = Counter(_short_name(it.near.device) for it in sightings if not it.is_echo)
    others = (it for it in own if _short_name(it.system) != _short_name(it.near.device))
    return hearers <= Counter(_short_name(it.system) for it in others)


def _require_own_name(machine: str, own: list[_Heard], devices: dict[str, list[_Heard]]) -> None:
    """One that nobody has heard by its full name could still be one that they have."""
    own = [it for it in own if it.near.device == machine]
    choices = sorted(
        name
        for name, sightings in devices.items()
        if machine not in devices or (sightings and _are_mutual(own, sightings))
    )
    if choices and not devices.get(machine):
        hint = "give the devices names of their own, or name the file as one of those"
        raise InputError(f"{machine} could be any of {brief(choices)}: {hint}")


def _grouped(items: Iterable[_Item], key: Callable[[_Item], str]) -> dict[str, list[_Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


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
