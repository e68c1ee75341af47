"""What all of a host's groups share."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable
from itertools import count

from msgspec import Struct

from timeweave.protocol import datagrams
from timeweave.protocol.fabric import Fabric, Penalties, Way, salted
from timeweave.protocol.loop import Loop
from timeweave.protocol.short.host import ShortSteps
from timeweave.protocol.slices import Path, Slice
from timeweave.protocol.telemetry.recent import Recent
from timeweave.protocol.world import World
from timeweave.pump.tables import LANE_BYTES


class Site:
    def __init__(
        self,
        world: World,
        host: str,
        incarnation: int,
        key: bytes,
        fabric: Fabric,
        deliver: Callable[[Struct, float], None],
    ) -> None:
        self.world, self.host, self.incarnation, self.key = world, host, incarnation, key
        self.fabric = fabric  # the newest
        self.fabrics = {fabric.topology.wiring: fabric}  # the latest to be loaded is the last
        self.loads = 0  # grows whenever the fabrics or their addresses may have changed
        self.groups_hosts: Callable[[], Iterable[Collection[str]]] = list
        self.slices: dict[str, Slice] = {}
        self.serials = count(incarnation % 2**24 << 32)  # unlike any earlier incarnation's
        self.recent = Recent()
        self.steer = Loop(world, host, self.fabrics, self.post, self.recent.meter)
        self.short = ShortSteps(world, key)
        self._deliver = deliver
        self.load_fabric(fabric, newest=True)

    def load_fabric(self, fabric: Fabric, newest: bool) -> None:
        wiring = fabric.topology.wiring
        if newest:
            if wiring not in self.fabrics:
                self._forget_old_fabrics()  # so that changes between two sweeps do not pile up
            self.fabrics.pop(wiring, None)
            self.fabric, node = fabric, fabric.topology.index.get(self.host)
            room_bytes = 0 if node is None else fabric.topology.hosts[node].relay_buffer_bytes
            self.world.pump.relay_room(room_bytes)
        self.fabrics.setdefault(wiring, fabric)
        self.loads += 1
        self.steer.follow_fabrics()

    def fabric_with(self, hosts: Collection[str]) -> Fabric:
        """The newest fabric that has this host and those.

        That is an older one if the topology has lost a host of a running group, as after a restore.
        """
        if not self.has_old_fabrics:
            return self.fabric
        for fabric in self.fabric, *reversed(self.fabrics.values()):
            index = fabric.topology.index
            if self.host in index and all(map(index.__contains__, hosts)):
                return fabric
        return self.fabric

    @property
    def has_old_fabrics(self) -> bool:
        return len(self.fabrics) > 1

    def sweep(self, versions_in_use: set[str], names_in_use: set[str]) -> None:
        """Forget the other versions, and the old fabrics that only they needed."""
        for version in self.slices.keys() - versions_in_use - names_in_use:
            del self.slices[version]
        if versions_in_use <= self.slices.keys():  # or one that is being fetched may need any
            self._forget_old_fabrics()
            self.steer.follow_fabrics()
        self.steer.sweep(self.slices)

    def _forget_old_fabrics(self) -> None:
        needed = {part.summary.wiring for part in self.slices.values()}
        if self.has_old_fabrics:
            needed.update(self.fabric_with(hosts).topology.wiring for hosts in self.groups_hosts())
        for wiring in self.fabrics.keys() - needed - {self.fabric.topology.wiring}:
            del self.fabrics[wiring]
            self.loads += 1

    def post(self, way: Way | None, message: Struct) -> None:
        """Send a datagram. With no way to take, it is lost like any other."""
        if way:
            self.post_all([way], message)
        elif way is not None:
            self.world.after(0, lambda: self._deliver(message, self.world.now()))

    def post_all(self, ways: Iterable[Way], message: Struct) -> None:
        """The same along many ways, none of them empty. Those with no relay share one seal."""
        body, lanes = datagrams.encode(message), []
        for way in ways:
            if len(way) == LANE_BYTES:
                lanes.append(way)
                continue
            for piece in datagrams.pieces(body, way):
                self.pass_on(way, piece)
        for piece in datagrams.pieces(body, lanes[0]) if lanes else ():
            self.world.datagrams(lanes, datagrams.seal(b"", piece, self.key))

    def post_padded(self, way: Way, message: Struct) -> None:
        """Its `padding` is made to fill a packet, as frames do."""
        self.pass_on(way, datagrams.padded(message, way, self.fabric.mtu))

    def rehashed(self, way: Way | None) -> Way | None:
        """Where switches hash, the same way with another chance of missing a dead link."""
        if not way or self.fabric.knows_routes:
            return way
        return salted(way, next(self.serials))

    def pass_on(self, way: Way, body: bytes) -> None:
        self.world.datagrams([way[:LANE_BYTES]], datagrams.seal(way[LANE_BYTES:], body, self.key))

    def path(
        self, fabric: Fabric, source: str, target: str, penalties: Penalties, salt: int
    ) -> Path | None:
        index = fabric.topology.index
        if source not in index or target not in index:
            return None
        return fabric.find(index[source], index[target], penalties, salt)

    def way(
        self, fabric: Fabric, source: str, target: str, penalties: Penalties, salt: int
    ) -> Way | None:
        path = self.path(fabric, source, target, penalties, salt)
        return None if path is None else fabric.way(path, salt)
