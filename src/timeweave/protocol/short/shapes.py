"""What Python has learned from running a call, so that the C can run others like it."""

from __future__ import annotations

import ctypes
from collections.abc import Hashable
from typing import NamedTuple

import numpy as np
from cachetools import FIFOCache

from timeweave.protocol import tuning
from timeweave.protocol.calls import HostCall, count_weights, plan_size
from timeweave.protocol.exchange.all_to_all import layout_for
from timeweave.protocol.exchange.step import Repeatable
from timeweave.protocol.loop import Loop
from timeweave.protocol.short import library
from timeweave.protocol.world import CallForm, Gapped
from timeweave.pump.library import address_of
from timeweave.pump.tables import Flags

MAX_SHAPES, MAX_SEEN = 32, 256


class Labels(NamedTuple):
    """How a call's steps are named to others."""

    key: str  # its kind, in the table
    is_borrowed: bool
    tag: int  # in votes
    held: Gapped  # to clients
    version: str  # these three in telemetry
    signature: str
    label: str


class Shape:
    """Even calls of one size, or calls with counts of about one size. It holds no rank's memory."""

    def __init__(
        self, call: HostCall, form: CallForm, ran: Repeatable, labels: Labels, numbers: np.ndarray
    ) -> None:
        self.ran, self.labels = ran, labels
        compiled, program = ran.compiled, ran.compiled.program
        c = self.c = library.Shape(library.form(form.gapped), library.form(labels.held), labels.tag)
        c.unit, c.leads, c.planned_s = form.unit, call.leads, compiled.planned_s
        c.net, c.start = ran.sender.paths.net.address, ran.start
        c.lazy_flags = Flags.LAZY if compiled.short else 0
        if call.counts is None:
            c.least_bytes = c.most_bytes = len(call.data[0]), len(call.out[0])
            c.program, c.rows = program.address, address_of(program.rows)
            c.skips = bytes(call.skips_own_block)
            c.sends, c.sent_bytes = len(program.sends), program.sent_bytes
            return
        # No call of this size outgrows the version unless this one has (rule 7).
        most = plan_size(call.size, call.roster.size) * len(call.data)
        most_out = max(tuning.SHORT_INCAST * most, tuning.BRIEF_BYTES)
        c.least_bytes, c.most_bytes = (0 if compiled.brief else most // 2, 0), (most, most_out)
        part, roster = compiled.dealer.choices.part, call.roster
        layout, rows, segments = layout_for(call, part, most, most_out)
        given = layout, roster.packed_firsts, count_weights(roster.size)
        edges = part.sends.packed, part.receives.packed
        recipe = library.Recipe(*given, *edges, rows, segments, address_of(numbers), len(numbers))
        c.recipe, self._numbers = ctypes.pointer(recipe), numbers

    def has_its_route(self, loop: Loop) -> bool:
        """Whether Python would still send its frames the same way."""
        ran = self.ran
        if loop.sender(ran.compiled.summary.wiring) is not ran.sender:
            return False
        return ran.flow.route(ran.compiled.dealer, ran.sender.shunned) is ran.route


class Shapes:
    """One group's. A call becomes a shape when it is made for the second time."""

    def __init__(self) -> None:
        self.known: FIFOCache[Hashable, Shape] = FIFOCache(MAX_SHAPES)
        self._seen: FIFOCache[Hashable, None] = FIFOCache(MAX_SEEN)
        self._numbers: dict[str, np.ndarray] = {}  # by version, as a Recipe has them

    def learn(self, call: HostCall, form: CallForm, ran: Repeatable, labels: Labels) -> None:
        compiled, numbers = ran.compiled, np.zeros(0, np.int32)
        key: Hashable = form.gapped, call.signature, *call.skips_own_block
        if call.counts is not None:
            key = form.gapped, plan_size(call.size, call.roster.size)
            paths = len(compiled.dealer.choices.part.sends.paths)
            unknown = np.full(max(paths, 1), -1, np.int32)
            numbers = self._numbers.setdefault(compiled.summary.version, unknown)
            is_planned = compiled.planned_paths >= 0
            numbers[compiled.planned_paths[is_planned]] = ran.route.paths[is_planned]
        if key in self._seen and key not in self.known:
            self.known[key] = Shape(call, form, ran, labels, numbers)
        self._seen[key] = None

    def review(self, active: dict[str, str], borrowed: list[str], loop: Loop) -> None:
        """Forget them all if a version or a route has changed."""
        for shape in self.known.values():
            key, version = shape.labels.key, shape.ran.compiled.summary.version
            is_active = active.get(key) == version and (key in borrowed) == shape.labels.is_borrowed
            if not (is_active and shape.has_its_route(loop)):
                self.known.clear()
                self._numbers.clear()
                return
