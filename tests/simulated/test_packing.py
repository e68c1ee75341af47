"""The loop counts packed frames as they are on the wire."""

import numpy as np
import pytest

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from tests.simulated.test_ceilings import CALLS, SLOWDOWN, STAR

SHARE = 0.675
RACKS = clusters.leaf_spine(4, 4, 2)
CALL = clusters.whole_cluster(RACKS, "all-to-all", 32 << 20)


@pytest.mark.parametrize(
    ("collective", "size"), [("all-to-all", 4 << 20), ("all-gather", 64 << 20)]
)
def test_a_step_gains_what_its_frames_lose_and_no_link_seems_faster(collective, size):
    call = clusters.whole_cluster(RACKS, collective, size)
    plain, packed = (simulate(Scene(call, 3, slowdown=100, packed_share=it)) for it in (1, SHARE))
    assert plain.wire_ratio == plain.ratio
    assert packed.ratio.worst < plain.ratio.worst / 1.42
    assert 1 < packed.wire_ratio.p50 == pytest.approx(packed.ratio.p50 / SHARE, 0.001)
    assert not any(step.reported for step in packed.steps)


@pytest.mark.parametrize("after_s", [0, 0.03])
def test_data_may_turn_to_noise_and_back_between_steps_or_within_one(after_s):
    def change(step, simulation):
        share = 1 if step.step in (1, 2) else SHARE
        simulation.network.at(simulation.network.now + after_s, lambda: simulation.pack_to(share))

    result = simulate(Scene(CALL, 6, packed_share=SHARE), change)
    assert result.steps[4].packed_share == 1 and result.steps[6].ratio < 0.72
    assert result.wire_ratio.worst < 1.15
    assert not any(step.reported or step.timeouts for step in result.steps[1:])


def test_a_ceiling_is_on_the_bytes_as_packed():
    ends_s, carried = [], []

    def note(step, simulation):
        ends_s.append(simulation.network.now)
        carried.append(simulation.network.wires["bytes"][6:8].max())
        simulation.pack_to(SHARE if step.step < 5 else 1)

    call = CALLS[f"all-to-all {1 << 20}"]
    assert simulate(Scene(call, 12, slowdown=SLOWDOWN, gap_s=0, call_spread_s=0), note).ok
    for first, last in (2, 6), (6, 12):
        rate = np.sum(carried[first + 1 : last + 1]) / (ends_s[last] - ends_s[first])
        assert 0.8 < rate / (STAR.ceiling[6] / SLOWDOWN) < 1.03
