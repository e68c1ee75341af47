"""Kinds of calls. A program may make each kind alone, so each must be spread well by itself too."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from timeweave.plan.forest import tuning
from timeweave.plan.forest.cuts import tightest_cut
from timeweave.plan.forest.proofs import Proof
from timeweave.plan.forest.strands import Call


class Layers(NamedTuple):
    """The first is for all calls together. Each of the largest kinds has one of its own."""

    of_call: list[int]  # 0 for a call that has only the first
    loads: np.ndarray  # [layer, link]: the bytes of the calls that keep their schedules
    aims_s: np.ndarray  # by layer: about the least time


def layers_of(calls: Sequence[Call], proof: Proof) -> Layers:
    kinds: dict[int, list[Call]] = {}
    for call in calls:
        if call.kind:
            kinds.setdefault(call.kind.number, []).append(call)
    found = []
    for number, own in kinds.items():
        assert own[0].kind
        workloads, copies, load = (
            [it.workload for it in own],
            [it.copies for it in own],
            own[0].kind.load,
        )
        found.append((tightest_cut(workloads, proof.parts, copies, load).time_s, number, load))
    found = sorted(found, key=lambda kind: -kind[0])[: tuning.MOST_KINDS]
    layer = {number: 1 + place for place, (_, number, _) in enumerate(found)}
    return Layers(
        [layer.get(call.kind.number, 0) if call.kind else 0 for call in calls],
        np.rint([proof.load, *(load for *_, load in found)]),
        np.array([proof.aim_s, *(aim_s for aim_s, *_ in found)]),
    )
