"""Joins a port that only sends to one that only receives, if a host has nothing better.

An address leaves by the port at which it is reached, so TCP needs both directions of one cable.
While a peer is silent or a fault holds up a call, the agent sends itself datagrams by way of other
hosts. If the only ones to return leave by one port and come in by another, a routing rule makes the
second port's addresses leave by the first. The rest of the agent then sees one whole cable.
"""

from __future__ import annotations

import asyncio
import random
import time
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from itertools import permutations

from timeweave.agent import port_rules
from timeweave.agent.lanes import Directory
from timeweave.agent.presence import Holder
from timeweave.agent.threads import crew
from timeweave.model.addresses import reverse
from timeweave.model.routes import Route
from timeweave.protocol.liveness.messages import Circuit
from timeweave.protocol.liveness.peers import Peers

ROUND_S = 0.5
ONE_PORT_S = 10.0  # between two looks at whether the host has gained another
SILENT_S = 2.0  # a peer, before any datagram is sent
PROOFS = 3  # rounds in which a pair of ports has worked, since any one port last did
LAPSES = 10  # rounds in which the joined pair has not
TURNS = 2  # hosts that a round tries at random

Ports = tuple[int, int]  # the one out and the one in, each named by its link out


class Crossover:
    def __init__(self, peers: Peers, directory: Directory, clients: Collection[Holder]) -> None:
        self._clients = clients
        self._peers, self._site, self._directory = peers, peers.site, directory
        self._wiring = self._site.fabric.topology.wiring
        self._round = 0
        self._whole = 0  # the last round with no doubt, or in which one port worked both ways
        self._proofs: defaultdict[Ports, set[int]] = defaultdict(set)  # rounds since then
        self._joined: Ports | None = None
        self._lapses = 0
        self._turn = ""  # the host that last sent one back
        peers.on_circuit = self._on_return

    async def run(self) -> None:
        if len(self._ports) > 1:
            await crew.run(port_rules.part_ports)  # an agent that crashed has left its rules
        while True:
            await asyncio.sleep(ROUND_S if len(self._ports) > 1 else ONE_PORT_S)
            with suppress(MemoryError):
                await self._decide()
                self._send_round()

    def close(self) -> None:
        if self._joined:
            port_rules.part_ports()

    @property
    def _ports(self) -> list[int]:
        fabric = self._site.fabric
        me = fabric.topology.index.get(self._site.host)
        return [] if me is None else list(fabric.table.links_out[me])

    def _on_return(self, circuit: Circuit) -> None:
        if not self._whole < circuit.round <= self._round:
            return
        self._turn = circuit.turn
        if circuit.ports[0] == circuit.ports[1]:
            self._note_whole(circuit.round)
        elif circuit.ports == self._joined:
            self._lapses = 0
        elif not self._joined:
            self._proofs[circuit.ports].add(circuit.round)

    def _note_whole(self, number: int) -> None:
        self._whole = number
        self._proofs.clear()

    async def _decide(self) -> None:
        fabric = self._site.fabric
        if fabric.topology.wiring != self._wiring or self._lapses > LAPSES:
            self._wiring = fabric.topology.wiring
            self._note_whole(self._round)
        proven = [ports for ports, rounds in self._proofs.items() if len(rounds) >= PROOFS]
        if self._joined and not proven:
            await crew.run(port_rules.part_ports)
            self._joined, self._lapses = None, 0
        elif proven and not self._joined:
            self._joined, port_at = proven[0], self._directory.locations(fabric).port_at
            sending, receiving = (port_at(link ^ 1) for link in self._joined)
            if sending and receiving:
                await crew.run(port_rules.join_ports, sending[0], receiving[0])

    def _send_round(self) -> None:
        is_doubted = self._whole < self._round
        self._round += 1
        self._lapses += bool(self._joined)
        since_s, fabric = time.monotonic() - SILENT_S, self._site.fabric
        silent = [peer.agent[0] for peer in self._peers.unanswering if peer.heard_s < since_s]
        is_due = silent or self._joined or any(each.troubled for each in self._clients)
        if not is_due or len(self._ports) < 2:
            self._note_whole(self._round)
            return
        turns, hosts = {self._turn}, fabric.topology.names[: fabric.table.host_count]
        if is_doubted:
            turns.update(random.choices(hosts, k=TURNS), random.sample(silent, min(len(silent), 1)))
        for turn in turns.intersection(fabric.topology.index) - {self._site.host}:
            fans = self._fans(turn)
            for fan in fans if is_doubted else fans[:1]:
                for route in fan:
                    self._send(turn, route, route)
            for out, back in permutations(fans[0], 2) if fans and is_doubted else ():
                self._send(turn, out, back)

    def _fans(self, turn: str) -> list[list[Route]]:
        """For each of that host's ports, in any order, a route from each port of this one."""
        fabric = self._site.fabric
        index = fabric.topology.index
        routes = list(fabric.table.routes(index[self._site.host], index[turn]))
        random.shuffle(routes)
        fans: defaultdict[int, dict[int, Route]] = defaultdict(dict)
        for route in routes:
            fans[route[-1]][route[0]] = route
        return [list(fan.values()) for fan in fans.values()]

    def _send(self, turn: str, out: Route, other: Route) -> None:
        """It comes back along the `other` route."""
        fabric, ports, back = self._site.fabric, (out[0], other[0]), reverse(other)
        if self._joined and ports[0] == self._joined[1]:  # the rule would send it by another
            return
        if all(fabric.rate[link] for link in back) and fabric.table.route_class(back) is not None:
            way = fabric.way(out, self._round) + fabric.way(back, self._round)
            self._site.post(way, Circuit(self._round, turn, ports))
