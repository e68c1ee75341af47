"""What Python has learned from running a call, so that the C can run others like it."""

from __future__ import annotations

import ctypes
from collections.abc import Hashable
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from cachetools import FIFOCache

from timeweave.protocol import tuning
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Table
from timeweave.protocol.calls import HostCall, count_weights, plan_size
from timeweave.protocol.exchange.all_to_all import layout_for
from timeweave.protocol.exchange.compiled import Compiled
from timeweave.protocol.exchange.direct import origin
from timeweave.protocol.exchange.step import Repeatable
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.send.choices import Choices
from timeweave.protocol.short import library
from timeweave.protocol.slices import is_tree
from timeweave.protocol.world import CallForm, Gapped
from timeweave.pump.library import address_of
from timeweave.pump.pump import Route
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
    """Even calls of one size, or calls with counts of about one size. It holds no rank's memory.

    The C reads its net only during a lease, which holds that net.
    """

    def __init__(
        self, call: HostCall, form: CallForm, ran: Repeatable, labels: Labels, numbers: np.ndarray
    ) -> None:
        self.ran, self.labels, self._numbers = ran, labels, numbers
        compiled, program = ran.compiled, ran.compiled.program
        self.choices = compiled.dealer.choices
        c = self.c = library.Shape(library.form(form.gapped), library.form(labels.held), labels.tag)
        c.unit, c.leads, c.planned_s = form.unit, call.leads, compiled.planned_s
        c.net, c.start, c.usual_s = ran.sender.paths.net.address, ran.start, compiled.planned_s
        (c.lead, c.speed), c.ratio = ran.pace, 1.0
        c.lazy_flags = Flags.LAZY if compiled.short else 0
        c.announces = c.is_paced = is_paced(compiled)
        self.most_sends = len(program.sends)
        self.take(ran.route)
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
        part, roster = self.choices.part, call.roster
        layout, rows, segments = layout_for(call, part, most, most_out)
        given = layout, roster.packed_firsts, count_weights(roster.size)
        edges = part.sends.packed, part.receives.packed
        recipe = library.Recipe(*given, *edges, rows, segments, address_of(numbers), len(numbers))
        c.recipe, self.most_sends = ctypes.pointer(recipe), min(rows, limits.LEASED_SENDS)
        # Another host's part may be paced, unless the version is only for short calls.
        is_wide = len(roster.hosts) > limits.SHORTCUT_HOSTS
        c.announces |= is_wide or origin(compiled.summary.version) == compiled.summary.version
        c.size = call.size * c.is_paced

    def take(self, route: Route) -> None:
        self.route, self.c.route = route, route.packed
        note_paths(self._numbers, self.ran.compiled, route)

    def present_route(self) -> Route:
        """As Python would now send its frames. Datagrams leave slow links by themselves."""
        ran, slow = self.ran, self.ran.sender.shunned
        if self.c.is_paced:
            slow = {link: left for link, left in slow.items() if not left}
        return ran.flow.route(ran.compiled.dealer, slow)

    def renew_pace(self, step: int) -> bool:
        """False if its steps now need Python."""
        compiled, sender, flow, *_ = ran = self.ran
        if sender.is_contested or sender.precedence.is_outranked(flow):
            return False
        if flow.packing.begin(step, compiled.could_pack) != ran.packs:
            return False
        planned = compiled.speed, compiled.lead, compiled.work_bytes
        self.c.lead, speed = flow.opening(*planned, ran.crowding, sprays=True)
        self.c.speed = max(speed, 1 / (tuning.LONGEST_PACE_RATIO * compiled.planned_s))
        self.c.ratio = flow.packing.ratios.sent
        return True


def is_paced(compiled: Compiled) -> bool:
    return not (compiled.brief or compiled.short)


def note_paths(numbers: np.ndarray, compiled: Compiled, route: Route) -> None:
    if len(numbers):
        is_planned = compiled.planned_paths >= 0
        numbers[compiled.planned_paths[is_planned]] = route.paths[is_planned]


class Shapes:
    """One group's. A call becomes a shape when it is made for the second time, or is paced."""

    def __init__(self) -> None:
        self.known: FIFOCache[Hashable, Shape] = FIFOCache(MAX_SHAPES)
        self._seen: FIFOCache[Hashable, None] = FIFOCache(MAX_SEEN)
        # As a Recipe has them. They are for one version on one net, as its choices are.
        self._numbers: WeakKeyDictionary[Choices, np.ndarray] = WeakKeyDictionary()

    def learn(
        self, call: HostCall, form: CallForm, ran: Repeatable, labels: Labels, took_s: float
    ) -> None:
        compiled, numbers = ran.compiled, np.zeros(0, np.int32)
        key: Hashable = form.gapped, call.signature, *call.skips_own_block
        if call.counts is not None:
            key = form.gapped, plan_size(call.size, call.roster.size)
            paths = len(compiled.dealer.choices.part.sends.paths)
            unknown = np.full(max(paths, 1), -1, np.int32)
            numbers = self._numbers.setdefault(compiled.dealer.choices, unknown)
            note_paths(numbers, compiled, ran.route)
        if is_paced(compiled) and took_s > 2 * limits.LEASED_PACED_S:
            self.known.pop(key, None)
        elif is_paced(compiled):
            shape = self.known[key] = Shape(call, form, ran, labels, numbers)
            usual_s = limits.LEASED_STRETCH * max(took_s, compiled.planned_s)
            shape.c.usual_s = min(usual_s, 2 * limits.LEASED_PACED_S)
        elif key in self._seen and key not in self.known:
            self.known[key] = Shape(call, form, ran, labels, numbers)
        self._seen[key] = None

    def review(self, table: Table, fabric: Fabric, step: int) -> bool:
        """Brings routes and paces up to date, or forgets all. False if anything has changed.

        `fabric` is the group's.
        """
        shapes = list(self.known.values())
        if not all(_is_sound(shape, table, fabric, step) for shape in shapes):
            self.known.clear()
            self._numbers.clear()
            return False
        for shape in shapes:
            shape.choices.fabric.effort.begin_turn()
        routes = [shape.present_route() for shape in shapes]
        if all(shape.route is route for shape, route in zip(shapes, routes, strict=True)):
            return True
        for numbers in self._numbers.values():
            numbers[:] = -1
        for shape, route in zip(shapes, routes, strict=True):
            shape.take(route)
        # Only Python can finish a deal, or give connections a pace for a slow link.
        if any(
            it.ran.compiled.dealer.unfinished or not it.ran.sender.paths.sprays for it in shapes
        ):
            self.known.clear()
        return False


def _is_sound(shape: Shape, table: Table, fabric: Fabric, step: int) -> bool:
    key, summary = shape.labels.key, shape.ran.compiled.summary
    return (
        table.active.get(key) == summary.version
        and (key in table.borrowed) == shape.labels.is_borrowed
        and not shape.ran.sender.holders.is_retired
        # A tree's version keeps its name in a new wiring.
        and (not is_tree(summary.version) or summary.wiring == fabric.topology.wiring)
        and (not shape.c.is_paced or shape.renew_pace(step))
    )
