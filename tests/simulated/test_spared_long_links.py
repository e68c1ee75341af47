"""A long link that must be spared is, though switches hash and sheaves cannot be steered."""

from dataclasses import replace

from benchmarks.simulated import simulate
from tests.simulated.test_long_links import scene


def test_frames_keep_off_an_avoided_long_cable_once_routes_are_known():
    free, carried = scene(0.004, steps=2, known_routes=True), []
    thin = 2 * (len(free.topology.links) - 2)
    sparing = replace(free, calls=replace(free.calls, avoid_links=(thin, thin + 1)))

    def note(_, simulation):
        carried.append(simulation.network.wires["bytes"][thin : thin + 4].reshape(2, 2).sum(1))

    assert simulate(sparing, note).ok
    avoided_bytes, other_bytes = sum(carried[2:])
    assert avoided_bytes < other_bytes / 1000  # datagrams cannot be aimed
