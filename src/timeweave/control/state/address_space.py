"""Where a new wiring's addresses go: beside those of the recent ones, and inside their network."""

from __future__ import annotations

from ipaddress import IPv4Address

from timeweave.control.state.records import ClusterSettings, Wiring
from timeweave.errors import InputError
from timeweave.model.addresses import AddressPlan, private_network
from timeweave.model.routes import RouteTable
from timeweave.model.topology import Topology


def addresses_for(
    topology: Topology, settings: ClusterSettings, base: str | None
) -> tuple[str | None, str | None]:
    """Where a topology's addresses start and end.

    By default a known wiring keeps its own, and a new one takes the next, so that both work while
    jobs move over. At the network's end it starts again, in the space of forgotten wirings.
    """
    known = next((w for w in settings.wirings if w.name == topology.wiring), None)
    if known and base in (None, known.address_base):
        return known.address_base, known.next_base
    if base:
        return base, AddressPlan(topology, base).kept_private().next_base
    taken = [_span(wiring) for wiring in settings.wirings if wiring.next_base]
    if not taken:
        return None, None
    first, table = IPv4Address(first_base(settings) or taken[-1][0]), RouteTable(topology)
    network, latest = private_network(first), taken[-1][1]
    for start in sorted({first, *(end for _, end in taken)}, key=lambda at: (at < latest, at)):
        end = IPv4Address(AddressPlan(topology, str(start), table).next_base)
        inside = network is None or (start in network and end - 1 in network)
        if inside and not any(start < high and low < end for low, high in taken):
            return str(start), str(end)
    raise InputError(
        f"the last {len(taken)} wirings leave no room for this one's addresses from {first} to the "
        f"end of {network}; give an --address-base"
    )


def first_base(settings: ClusterSettings, chosen: str | None = None) -> str:
    """The lowest base that has been used in the network of the latest. Empty if there is none."""
    bases = (settings.first_base, *(wiring.address_base for wiring in settings.wirings), chosen)
    used = [IPv4Address(base) for base in bases if base]
    alike = [base for base in used if private_network(base) == private_network(used[-1])]
    return str(min(alike, default=""))


def _span(wiring: Wiring) -> tuple[IPv4Address, IPv4Address]:
    return IPv4Address(wiring.address_base), IPv4Address(wiring.next_base)
