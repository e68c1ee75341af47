"""Relays pass on, copy and add packed frames, and a sum's bits do not depend on packing."""

import pytest

from tests.simulation.job import Job
from tests.simulation.test_gateways import two_tiers
from tests.simulation.test_promises import GBPS, finish
from tests.simulation.test_trees import planned
from timeweave.protocol.send import packing


def run(collective, **storm):
    """Returns the time of three steps, and their share of bytes saved. `Job` checks every bit."""
    network = planned(two_tiers(10 * GBPS), collective, 1 << 15, steps=0)[0].network
    vars(network).update(storm)
    job = Job(network, 3, lambda _: (1 << 15) - 3, group="world/0.1", packs=True)
    assert not any(finish(job))
    counters = [host.node.site.recent.counters for host in job.hosts]
    return network.now, sum(c.saved_bytes for c in counters) / sum(c.sent_bytes for c in counters)


@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "reduce-scatter"])
def test_steps_through_relays_gain_and_stay_exact_in_a_storm(collective, monkeypatch):
    packed_s, saved = run(collective)
    assert saved > 0.14  # of float32, and an all-to-all leaves frames inside a rack plain
    assert run(collective, corruption=0.03, resets=0.02)[1] > 0.14
    monkeypatch.setattr(packing, "could_gain", lambda *_: False)
    plain_s, saved = run(collective)
    assert not saved and plain_s > 1.1 * packed_s
