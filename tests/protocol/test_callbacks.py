"""No callback's work grows with the fabric or the group. It is counted here, and not timed."""

import sys
from collections import Counter
from contextlib import contextmanager

import numpy as np
import pytest

from benchmarks.callbacks import PAIR_BYTES, Scene, three_tiers

HOSTS = 1024
# Together about 40 ms: a call takes 0.15 us, a search of all links 0.7 ms, a list of routes 70 us.
MOST = {"calls": 120_000, "cheapest": 16, "routes": 150, "forwarding": 0}


@pytest.fixture(scope="module")
def topology():
    return three_tiers()


@contextmanager
def counted(most: Counter):
    counts = Counter()

    def note(frame, event, _):
        if event == "c_call":
            counts["calls"] += 1
        elif event == "call":
            counts["calls"] += 1
            if frame.f_code.co_qualname.startswith("Graph."):
                counts[frame.f_code.co_name] += 1

    sys.setprofile(note)
    try:
        yield
    finally:
        sys.setprofile(None)
    most |= counts


def started(topology, meter):
    scene = Scene(topology, HOSTS, meter)
    scene.start_step(np.zeros((2, HOSTS * PAIR_BYTES), np.uint8))
    return scene


def test_slow_uplinks_late_peers_and_silent_members_make_no_callback_long(topology):
    most = Counter()
    scene = started(topology, lambda _: counted(most))
    scene.advise("", dict.fromkeys(scene.own_uplinks(), 0.2), 0.2)
    scene.advise("", {}, 0.4)
    scene.world.pause(3)
    scene.watch_members(64)
    scene.world.run("", 0.3)
    scene.world.pump.close()
    assert most["cheapest"] and all(most[kind] <= limit for kind, limit in MOST.items()), most


def test_every_peer_still_gets_a_way_round_a_dead_leaf(topology):
    scene = started(topology, contextmanager(lambda _: (yield)))
    dead = scene.links_of("p0r0a")
    scene.advise("", dict.fromkeys(dead, 0.0), 1.0)
    route, paths = scene.sending.run.route, scene.sending.dealer.choices.paths.paths
    scene.world.pump.close()
    assert all(set(dead).isdisjoint(paths[number]) for number in route.paths.tolist())
