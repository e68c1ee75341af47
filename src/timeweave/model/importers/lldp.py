"""What `lldpctl -f json` or `-f json0` printed on each of several machines."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Any

from timeweave.errors import InputError
from timeweave.model.documents import first_repeat, naming, require
from timeweave.model.importers.cabling import Cabling, Port
from timeweave.model.importers.survey import brief


def is_lldp(document: Any) -> bool:
    return isinstance(document, dict) and "lldp" in document


def read_lldp(documents: Mapping[str, Any]) -> Cabling:
    """The keys are the machines' names, which lldpctl does not print.

    No rate is taken, since a port's medium is the nearest that the sender's software knows.
    """
    twice = first_repeat(map(_short_name, documents))
    require(twice is None, f"two files are named for the machine {twice!r}")
    cabling, silent = Cabling(), []
    seen: dict[tuple[str, str], list[tuple[Port, Port]]] = defaultdict(list)
    for name, document in documents.items():
        machine = _short_name(name)
        with naming(name):
            cables = _cables(machine, document)
        silent += [machine] * (not cables)
        for near, far in cables:
            if far.device == machine:
                continue  # its own adapter's other function, or a bridge's echo
            seen[machine, far.device].append((near, far))
    # The two ends of a cable may spell its ports differently, so one end's list stands for both.
    for (machine, neighbour), cables in seen.items():
        if (len(cables), machine) > (len(seen.get((neighbour, machine), ())), neighbour):
            for near, far in cables:
                cabling.add(near, far)
    if silent:
        cabling.notes.append(f"these machines heard no neighbour: {brief(silent)}")
    return cabling


def _cables(machine: str, document: Any) -> list[tuple[Port, Port]]:
    try:
        return [
            (Port(machine, name), _far_end(interface))
            for root in _listed(document["lldp"])
            for name, interface in _named(root.get("interface", []))
        ]
    except (KeyError, IndexError, TypeError, ValueError, AttributeError):
        raise InputError("not laid out as `lldpctl -f json` prints it") from None


def _far_end(interface: Any) -> Port:
    ((name, chassis),) = _named(interface["chassis"])
    (port,) = _listed(interface["port"])
    (port_id,) = _listed(port["id"])
    # lldpd identifies a port by its MAC address, and puts the port's name in the description.
    port_name = _text(port["descr"] if port_id["type"] == "mac" and "descr" in port else port_id)
    return Port(_short_name(name) or _text(chassis["id"]).replace(":", "-"), port_name)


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
