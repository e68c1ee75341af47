"""How many of this host's packets of data the network has lost or damaged, by port."""

from __future__ import annotations

from collections import Counter
from socket import inet_ntoa

from timeweave.pump.pump import Pump
from timeweave.remote.health import Port
from timeweave.remote.locations import Locations

LEAST_PACKETS = 200  # fewer could not tell a loss of 1% from chance


class PacketLoss:
    """Counts are from the agent's start, by the link that leaves each port.

    `sent` and `lost` are of packets that left by the port, wherever on their way they were lost. A
    packet that was only late is taken off again. `damaged` are frames that came in by it.
    """

    def __init__(self) -> None:
        self.sent, self.lost, self.damaged = Counter[int](), Counter[int](), Counter[int]()
        self._sent = self._lost = 0  # since the last share
        self._most_lost = Counter[int]()
        self._source: tuple[Pump, Locations, str] | None = None

    def use(self, pump: Pump, locations: Locations, host: str) -> None:
        self._source = pump, locations, host

    def _read(self, pump: Pump, locations: Locations, host: str) -> None:
        node, table = locations.topology.index.get(host), locations.table
        ports = [] if node is None else table.links_out[node]
        for address, sent, lost, damaged in pump.tallies():
            self._sent, self._lost = self._sent + sent, self._lost + lost
            entry = ports[0] ^ 1 if len(ports) == 1 else locations.link_to(inet_ntoa(address))
            if entry is not None and (port := entry ^ 1) in ports:
                self.sent[port] += sent
                self.lost[port] += lost
                self.damaged[port] += damaged

    def ports(self) -> list[Port]:
        """As of the last `take`. Metrics would take a count that falls for a restart."""
        self._most_lost |= self.lost
        topology = self._source[1].topology if self._source else None
        return [
            Port(topology.link_name(link), link, sent, self._most_lost[link], self.damaged[link])
            for link, sent in self.sent.items()
            if topology and link < len(topology.rate)
        ]

    def take(self) -> float:
        """The share lost since the last call that had enough packets; 0 if this one has too few.

        It also brings the counts up to date.
        """
        if self._source:
            self._read(*self._source)
        if self._sent < LEAST_PACKETS:
            return 0.0
        share, self._sent, self._lost = self._lost / self._sent, 0, 0
        return min(max(share, 0.0), 1.0)
