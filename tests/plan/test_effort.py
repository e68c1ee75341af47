"""However many chunks a buffer or the caller forces, the search does a bounded amount of work."""

from itertools import pairwise

import pytest

from timeweave.model.topology import Host, Link, Topology
from timeweave.model.workload import Workload
from timeweave.plan.gather import layers, plan_gather, timing
from timeweave.plan.options import Options
from timeweave.verify import verify

CHUNKS, ROOM_BYTES = 2**16, 4096


def on_a_line(room_bytes):
    hosts = tuple(Host(name, relay_buffer_bytes=room_bytes) for name in "abcd")
    links = tuple(Link(one, other, 100, 2) for one, other in pairwise("abcd"))
    size = CHUNKS * ROOM_BYTES
    return Workload(Topology(hosts, links), "reduce-scatter", (0, 1, 2, 3), (1,) * 4, size)


def calls_of(monkeypatch, module, name):
    calls, real = [], getattr(module, name)
    monkeypatch.setattr(module, name, lambda *given: calls.append(given) or real(*given))
    return calls


@pytest.mark.xfail(strict=True)
def test_tiny_buffers_get_few_floods_and_few_trees(monkeypatch):
    monkeypatch.setattr(timing, "MOST_WORK", 2 * 4 * CHUNKS, raising=False)
    floods, trees = (
        calls_of(monkeypatch, timing, "flood"),
        calls_of(monkeypatch, layers, "_grow_tree"),
    )
    assert verify(plan_gather(on_a_line(ROOM_BYTES), Options(streamed=True))).chunks == CHUNKS
    assert len(floods) == 2 and 0 < len(trees) <= CHUNKS // 8


@pytest.mark.xfail(strict=True)
@pytest.mark.parametrize("epochs", [None, 1000])
def test_no_lane_searches_all_of_very_many_chunks(monkeypatch, epochs):
    floods = calls_of(monkeypatch, timing, "flood")
    assert verify(plan_gather(on_a_line(2**40), Options(CHUNKS // 4, epochs))).ratio < 1.1
    assert max(rules.window_bytes for *_, rules in floods) <= CHUNKS // 2 * ROOM_BYTES
