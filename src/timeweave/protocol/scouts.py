"""Scouts are datagrams that a host sends to itself by way of others, to find a way that works.

A lost ping or frame says only that something on its path is at fault, and the next try waits for
its timeout. Scouts wait for nobody, and any agent relays them, in a group or not.

Where routes are known, one goes as far as each relay of a path. The first that is lost names the
leg, and a path round that is tried at once. Where switches hash, a lost one names nothing, so a
volley goes by other ports and other addresses. One also finds a host that only its neighbours can
reach.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, islice
from random import Random
from typing import NamedTuple

from cachetools import FIFOCache

from timeweave.protocol import tuning
from timeweave.protocol.advice import Message, Scout
from timeweave.protocol.fabric import Fabric, Penalties, Way, both_ways, penalty
from timeweave.protocol.slices import Path
from timeweave.protocol.suspects import Suspects
from timeweave.protocol.world import World

REMEMBERED_SCOUTS = 1024

Find = Callable[[Penalties], Path | None]


class Proof(NamedTuple):
    """A way that a scout has gone, out and back."""

    out: Path
    back: Path
    salt: int
    sent_s: float


@dataclass
class _Trace:
    target: int
    find: Find
    rounds: int = 0
    reached: set[Path] = field(default_factory=set)  # the beginnings of paths


class Scouts:
    def __init__(
        self,
        world: World,
        fabric: Fabric,
        suspects: Suspects,
        me: int,
        post: Callable[[Way | None, Message], None],
    ) -> None:
        self._world, self._fabric, self._suspects, self._post = world, fabric, suspects, post
        self._me, self._random, self.now = me, Random(f"{me} {world.now()}"), world.now
        self._out: FIFOCache[int, Proof] = FIFOCache(REMEMBERED_SCOUTS)  # by serial
        self._proofs: dict[int, Proof] = {}  # by target: the first to return of the latest
        self._trace: _Trace | None = None
        self._relayed: Proof | None = None  # the latest to return by way of another host
        self._trip_s = 0.0  # the longest that scouts have lately taken

    def proof(self, target: int, since_s: float) -> Proof | None:
        proof = self._proofs.get(target)
        return proof if proof and proof.sent_s >= since_s else None

    def on_return(self, scout: Scout) -> None:
        if not (proof := self._out.pop(scout.serial, None)):
            return
        target = self._fabric.table.head[proof.out[-1]]
        self._trip_s = max(self._world.now() - proof.sent_s, self._trip_s / 2)
        self._suspects.answered(target, proof.out + proof.back)
        if self._fabric.describe(proof.out).relays:
            self._relayed = proof
        if self._trace:
            self._trace.reached.add(proof.out)
        if not self.proof(target, proof.sent_s - tuning.JITTER_S):
            self._proofs[target] = proof

    def volley(self, target: int, find: Find, hosts: int) -> None:
        """By way of either end's neighbours. All of a group's `hosts` may be doing the same."""
        detour = partial(self._fabric.detour, self._me, target, self._random)
        is_known = self._fabric.knows_routes  # so the direct ways have had their chance
        paths = (detour() if is_known or n % 3 else find({}) for n in range(tuning.VOLLEY))
        self._send_some(paths, hosts)

    def follow(self, target: int) -> None:
        """By the relay that has just led to another host: the fault may be at this end."""
        fabric, proof = self._fabric, self._relayed
        if proof and self.now() < proof.sent_s + tuning.FORGET_S:
            lead, salt = fabric.legs(proof.out)[0], self._random.getrandbits(16)
            if onward := fabric.find(fabric.table.head[lead[-1]], target, both_ways([lead]), salt):
                self.send(lead + onward)

    def rehash(self, out: Path, hosts: int) -> None:
        """A smaller volley, by one path's addresses."""
        self._send_some([out] * (tuning.VOLLEY // 2), hosts)

    def _send_some(self, paths: Iterable[Path | None], hosts: int) -> None:
        fabric, room = self._fabric, 0.0
        for out in islice(paths, max(tuning.VOLLEYED_SCOUTS // max(hosts, 1), 2)):
            if out:
                shared = min(
                    fabric.rate[out[-1]] / max(hosts, 1), fabric.describe(out).rate_bytes_per_s
                )
                room += tuning.SCOUT_BYTES / shared
                if room > tuning.VOLLEY_S:
                    return
                self.send(out)

    def trace(self, target: int, find: Find) -> None:
        """Where routes are known. One peer is traced at a time."""
        if not self._trace:
            self._trace = _Trace(target, find)
            self._go_on(self._trace)

    def _go_on(self, trace: _Trace) -> None:
        fabric, prices = self._fabric, self._suspects.scouted(self._world.now())
        fabric.effort.begin_turn()
        path = trace.find(prices) if trace.rounds < tuning.TRACE_ROUNDS else None
        legs = fabric.legs(path) if path else []
        if not path or len(legs) < 2 or penalty(path, prices) >= tuning.KNOWN_BAD:
            self._trace = None
            return
        trace.rounds += 1
        parts = list(accumulate(legs))
        for part in parts:
            if part not in trace.reached:
                self.send(part)
        _, round_trip_s, rate, _ = fabric.describe(path)
        sending_s = 2 * len(parts) * tuning.SCOUT_BYTES * len(parts) / rate
        wait_s = tuning.SCOUT_WAIT_S + 2 * max(round_trip_s + sending_s, self._trip_s)
        self._world.after(wait_s, partial(self._conclude, trace, legs, parts))

    def _conclude(self, trace: _Trace, legs: list[Path], parts: list[Path]) -> None:
        self._trace = None
        if parts[-1] not in trace.reached:
            passed = max((n for n, part in enumerate(parts, 1) if part in trace.reached), default=0)
            self._suspects.mute(legs[passed], self._world.now())
            self._trace = trace
            self._go_on(trace)

    def send(self, out: Path) -> Scout | None:
        fabric, salt, serial = self._fabric, *(self._random.getrandbits(n) for n in (16, 48))
        if not (back := fabric.retrace(out, {}, salt)):
            return None
        self._out[serial] = Proof(out, back, salt, self._world.now())
        scout = Scout(fabric.topology.wiring, serial)
        self._post(fabric.way(out, salt) + fabric.way(back, salt), scout)
        return scout
