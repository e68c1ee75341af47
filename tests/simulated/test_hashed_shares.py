"""Datagrams have windows of their own, and yet weights, priorities and ceilings hold."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from benchmarks.clusters import hashed, leaf_spine, whole_cluster
from benchmarks.simulated import Scene, simulate
from tests.simulated.contest import contest
from tests.simulated.test_ceilings import STAR, share_of_ceiling
from timeweave.protocol.advice import Steering

MIB, CAPPED = 1 << 20, ("leaf3a", "spine1")
RACKS, EVEN = hashed(leaf_spine(4, 2, 2, ranks=1)), range(0, 8, 2)


@pytest.mark.parametrize("weight", [1.0, 3.0])
def test_a_job_that_arrives_gets_its_weights_share(monkeypatch, weight):
    of = Steering.of

    def weighted(orders):
        return msgspec.structs.replace(of(orders), weight=weight if orders.job == "other" else 1.0)

    monkeypatch.setattr(Steering, "of", weighted)
    with contest(RACKS, slowdown=200) as racks:
        first = racks.group("all-to-all", EVEN, 64 * MIB)
        other = racks.group("all-to-all", EVEN, 12 * MIB, job="other")
        _, alone_s = racks.alone_s(first, other)
        first.start()
        for time_s in racks.spaced_s(other, 2, 0.2):
            assert alone_s / time_s == pytest.approx(weight / (1 + weight), abs=0.125)


def test_tokens_pass_gradients():
    with contest(RACKS, slowdown=200) as racks:
        tokens = racks.group("all-to-all", range(8), 8 * MIB, priority=1)
        gradients = racks.group("reduce-scatter", range(8), 32 * MIB)
        tokens_s, gradients_s = racks.alone_s(tokens, gradients)
        gradients.start()
        assert max(racks.spaced_s(tokens, 3, gradients_s / 4)) < 1.2 * tokens_s
        assert gradients.wait_s() < gradients_s + 1.2 * 3 * tokens_s


@pytest.mark.parametrize("collective", ["all-to-all", "reduce-scatter"])
def test_steps_keep_to_a_ceiling(collective):
    calls = whole_cluster(replace(STAR, routing="ecmp"), collective, MIB)
    assert 0.8 < share_of_ceiling(calls) < 1.03


def test_a_ceiling_on_one_uplink_does_not_hold_back_its_bundle():
    links = tuple(
        msgspec.structs.replace(it, max_gbps=it.gbps / 10 if (it.tail, it.head) == CAPPED else None)
        for it in RACKS.links
    )
    topology, carried = replace(RACKS, links=links), []
    (capped,) = np.flatnonzero(topology.ceiling < np.inf)[:1]
    scene = Scene(
        whole_cluster(topology, "all-to-all", 8 * MIB), 3, slowdown=200, known_routes=True
    )
    result = simulate(scene, lambda _, it: carried.append(it.network.wires["bytes"][capped]))
    last = result.steps[-1]
    assert last.ratio < 1.3 and not last.reported
    assert carried[-1] / last.time_s < topology.ceiling[capped] / 200
