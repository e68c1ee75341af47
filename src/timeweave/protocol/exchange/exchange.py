"""One group's data on one host. It knows nothing of agreement: its member starts and ends steps."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Mapping
from functools import partial
from weakref import ref

import numpy as np
from cachetools import LRUCache
from xxhash import xxh3_64_intdigest, xxh3_128_intdigest

from timeweave.errors import TimeweaveError
from timeweave.protocol.advice import Steering
from timeweave.protocol.calls import HostCall, Roster
from timeweave.protocol.exchange.compiled import Compiled
from timeweave.protocol.exchange.experts.instalments import AnyStep, Instalments
from timeweave.protocol.exchange.experts.layout import instalments
from timeweave.protocol.exchange.experts.tables import TokenTables
from timeweave.protocol.exchange.step import BegunStep, Step
from timeweave.protocol.send.flow import Flow, Party
from timeweave.protocol.send.sender import Sender
from timeweave.protocol.site import Site
from timeweave.protocol.slices import Slice

MAX_FLOWS, MAX_COUNTS_SEEN = 64, 256
BLAMED_S = 30.0  # the longest from a link's slowing to the error


class Exchange:
    def __init__(self, site: Site, roster: Roster, on_error: Callable[[Exception], None]) -> None:
        """`on_error` is told what stops a step that has started."""
        self._site, self._roster, self._on_error = site, roster, on_error
        self._party = Party(roster, Steering())
        self._flows: LRUCache[str, Flow] = LRUCache(MAX_FLOWS)
        self._latest_flow: tuple[object, Flow | None] = None, None
        self._steps: deque[ref[AnyStep]] = deque(maxlen=4)  # an open one is kept alive by its run
        self._counts_seen: LRUCache[int | None, None] = LRUCache(MAX_COUNTS_SEEN)
        self._tokens, self.moves_tokens = TokenTables(site.world), False
        self.begun: BegunStep | None = None  # the next step to start
        site.steer.meet(roster.membership.members)
        first_step = roster.membership.committed_step + 1
        # If groups with other hosts shared it, a slow host would hold up calls that lack it.
        window = xxh3_64_intdigest(repr((roster.membership.job, sorted(roster.hosts))).encode())
        site.world.pump.open_group(roster.id, first_step, roster.me, on_error, window)

    def is_ready(self, call: HostCall, version: str, on_ready: Callable[[], None]) -> bool:
        """Whether its step can start without holding this thread. If not, it calls back."""
        return not call.tokens or self._tokens.are_ready(call, self._site.slices[version], on_ready)

    def start(
        self, number: int, call: HostCall, version: str, on_whole: Callable[[], None]
    ) -> AnyStep:
        """Begin to send. Raises TimeweaveError if the version cannot run this call."""
        if self.begun:
            run, sender, part = self.begun
            sender.paths.fabric.effort.begin_turn()
        else:
            run, part = None, self._site.slices[version]
            sender = self._site.steer.sender(part.summary.wiring)
        compiled = self._compiled(sender, call, part)
        key, flow = self._latest_flow
        if not flow or key != (compiled.kind, compiled.flow):
            flow = self._flows.get(compiled.kind) or Flow(self._party, compiled.flow)
            flow = self._flows[compiled.kind] = flow.on_version(compiled.flow)
            self._latest_flow = (compiled.kind, compiled.flow), flow
        step: AnyStep
        self.moves_tokens |= call.tokens is not None
        if call.tokens and len(shares := instalments(call.tokens)) > 1:
            begin = partial(Step, sender, flow, number, call)
            later = partial(self._tokens.make, call, part)
            compile_ = partial(Compiled, call, compiled.dealer.choices)
            step = Instalments(shares, begin, compiled, later, compile_, on_whole, self._on_error)
        else:
            step = Step(sender, flow, number, call, compiled, on_whole, run)
            self.begun = None
        self._steps.append(ref(step))
        return step

    def prepare(self, version: str) -> None:
        """Work out as much of a version's paths as one callback has time for."""
        part = self._site.slices[version]
        sender = self._site.steer.sender(part.summary.wiring)
        choices = sender.choices(part)
        choices.numbered(np.arange(len(part.sends.paths)))
        choices.spares(sender.shunned)

    def is_brief(self, call: HostCall, version: str) -> bool:
        """Whether its step would be. Raises as `start` does."""
        part = self._site.slices[version]
        return self._compiled(self._site.steer.sender(part.summary.wiring), call, part).brief

    def steer(self, steering: Steering) -> None:
        self._party.steering = steering
        self._site.steer.heed(steering)

    def slow_links(self) -> list[str]:
        """For an error."""
        return [self._site.fabric.topology.link_name(link) for link in self._blamed_links()]

    def _blamed_links(self) -> list[int]:
        """Both directions of each cable, since a frame's delay may be its answer's.

        A link too slow to carry reports is taken for dead, and for whole whenever an echo crosses
        it. So the links that were bad while the step slowed count too.
        """
        fabric, bad = self._site.fabric, self.bad_links()
        worst_first = sorted(bad, key=lambda link: (bad[link] or 1, link))
        cleared = self._site.steer.cleared_links(fabric.topology.wiring, BLAMED_S)
        links = dict.fromkeys(link ^ back for link in worst_first + cleared for back in (0, 1))
        return [link for link in links if fabric.rate[link]]

    def bad_links(self) -> Mapping[int, float]:
        """The share left of each link that is known to be slow, in the newest fabric."""
        return self._site.steer.slow_links(self._site.fabric.topology.wiring)

    def close(self) -> None:
        for each in self._steps:
            if step := each():
                step.close(committed=False)
        if self.begun:
            self.begun.run.stop(self._site.world.pump)
        self._steps.clear()
        self._flows.clear()
        self._site.world.pump.close_group(self._roster.id)

    def _compiled(self, sender: Sender, call: HostCall, part: Slice) -> Compiled:
        version, roster = part.summary.version, self._roster
        counts = None if call.counts is None else xxh3_128_intdigest(call.counts.data)
        key = sender, version, roster.stagger, call.signature, counts, *call.skips_own_block
        cache = self._site.steer.programs
        if (compiled := cache.get(key)) is None:
            ranks = [len(member.ranks) for member in roster.membership.members]
            planned = part.summary.collective, part.summary.hosts, part.summary.ranks
            if planned != (call.collective, roster.hosts, ranks):
                raise TimeweaveError(f"version {version} is for another collective or other hosts")
            tables = self._tokens.take(call, part) if call.tokens else None
            compiled = Compiled(call, sender.choices(part), tables)
            # Counts may never come again, and the key lacks a routing of tokens.
            repeats = not call.tokens and (counts is None or counts in self._counts_seen)
            self._counts_seen[counts] = None
            # Nor may two steps that overlap share scratch memory.
            repeats &= not compiled.scratch and not sender.holders.is_retired
            if repeats and compiled.nbytes <= cache.maxsize:
                cache[key] = compiled
        return compiled
