"""A step's frames of tokens, on the paths that the schedule has for each pair of hosts."""

from __future__ import annotations

from collections.abc import Callable
from weakref import WeakKeyDictionary

import numpy as np

from timeweave.errors import TimeweaveError
from timeweave.protocol.calls import HostCall
from timeweave.protocol.exchange.experts.layout import instalments, lay_out
from timeweave.protocol.exchange.experts.paths import TokenPaths
from timeweave.protocol.exchange.experts.rings import Rings
from timeweave.protocol.exchange.tables import Tables, frame_bytes_for
from timeweave.protocol.slices import Slice
from timeweave.protocol.world import World
from timeweave.pump.tables import RECEIVE

QUICK_CHOICES = 1 << 17  # so many tokens' choices are laid out within about a millisecond

_paths: WeakKeyDictionary[Slice, TokenPaths] = WeakKeyDictionary()


class TokenTables:
    """Makes a large call's tables on another thread, since the agent's own serves every job."""

    def __init__(self, world: World) -> None:
        self._world, self._rings = world, Rings(world)
        # By version: None while they are being made.
        self._made: WeakKeyDictionary[HostCall, dict[str, Tables | Exception | None]]
        self._made = WeakKeyDictionary()

    def are_ready(self, call: HostCall, part: Slice, on_ready: Callable[[], None]) -> bool:
        """Whether `take` is quick. If not, `on_ready` is called once it is."""
        assert call.tokens
        routing = call.tokens.routing
        if max(len(routing.records), routing.busiest) * routing.top_k <= QUICK_CHOICES:
            return True
        made, version = self._made.setdefault(call, {}), part.summary.version

        def done(tables: Tables | Exception) -> None:
            made[version] = tables
            on_ready()

        if version not in made:
            made[version] = None
            self.make(call, part, 0, done)
        return made[version] is not None

    def make(
        self, call: HostCall, part: Slice, number: int, done: Callable[[Tables | Exception], None]
    ) -> None:
        """Those of one instalment."""

        def work() -> Tables | Exception:
            try:
                return _tables(call, part, number, self._rings)
            except Exception as error:
                return error

        def made(tables: Tables | Exception) -> None:
            try:
                self._rings.keep()
                done(tables)
            except MemoryError as error:
                done(error)

        self._world.offload(work, made)

    def take(self, call: HostCall, part: Slice) -> Tables:
        """Those of the first instalment. Raises TimeweaveError."""
        made = self._made.pop(call, {}).get(part.summary.version)
        tables = made or _tables(call, part, 0, self._rings)
        self._rings.keep()
        if isinstance(tables, Exception):
            raise tables
        return tables


def _tables(call: HostCall, part: Slice, number: int, rings: Rings) -> Tables:
    assert call.tokens
    summary, me, hosts = part.summary, call.roster.me, len(call.roster.hosts)
    if len(summary.domains) != hosts:
        raise TimeweaveError(f"version {summary.version} has no rule for these hosts' tokens")
    sizes_bytes = frame_bytes_for(call, summary), summary.sum_room_bytes
    instalment = instalments(call.tokens)[number]
    domains = range(hosts) if call.tokens.is_by_host else summary.domains
    program, ring_bytes = lay_out(call.tokens, me, domains, *sizes_bytes, instalment)
    sent = program.sends
    received = program.rows[len(sent) :][: np.count_nonzero(program.rows["kind"] == RECEIVE)]
    if (paths := _paths.get(part)) is None:
        paths = _paths[part] = TokenPaths(part)
    scratch = [rings.take(number, ring_bytes), *call.tokens.sides]
    chosen = paths.of_sends(sent), *paths.of_receives(received)
    return Tables(program, *chosen, scratch, instalment.share, number)
