"""However many chunks a buffer or the caller forces, the search does a bounded amount of work."""

from dataclasses import replace
from itertools import pairwise

import pytest

from timeweave.errors import InputError
from timeweave.model.topology import Host, Link, Topology
from timeweave.model.workload import Workload
from timeweave.plan.alltoall import grid, plan_all_to_all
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


def test_tiny_buffers_get_few_floods_and_few_trees(monkeypatch):
    monkeypatch.setattr(timing, "MOST_WORK", 2 * 4 * CHUNKS, raising=False)
    floods, trees = (
        calls_of(monkeypatch, timing, "flood"),
        calls_of(monkeypatch, layers, "_grow_tree"),
    )
    assert verify(plan_gather(on_a_line(ROOM_BYTES), Options(streamed=True))).chunks == CHUNKS
    assert len(floods) == 2 and 0 < len(trees) <= CHUNKS // 8


@pytest.mark.parametrize("epochs", [None, 1000])
def test_no_lane_searches_all_of_very_many_chunks(monkeypatch, epochs):
    floods = calls_of(monkeypatch, timing, "flood")
    assert verify(plan_gather(on_a_line(2**40), Options(CHUNKS // 4, epochs))).ratio < 1.1
    assert max(rules.window_bytes for *_, rules in floods) <= CHUNKS // 2 * ROOM_BYTES


@pytest.mark.parametrize(("size", "epochs"), [(2**20, 100), (2**25, 20_000)])
def test_epochs_too_few_for_the_buffers_are_refused_before_any_search(monkeypatch, size, epochs):
    monkeypatch.setattr(grid, "place_all", None)
    workload = replace(on_a_line(ROOM_BYTES), collective="all-to-all", size=size)
    with pytest.raises(InputError, match=f"too small for only {epochs} epochs"):
        plan_all_to_all(workload, Options(epochs=epochs))
