"""A link damages every large frame. It still answers each, and carries all else."""

import pytest

from tests.simulation.network import Pipe
from tests.simulation.test_promises import finish, start
from timeweave.model.topology import Host, Link, Switch, Topology

NAMES = "h0", "h1", "h2"
LINKS = tuple(Link(name, plane, 0.1, 200) for name in NAMES for plane in "ab")
PLANES = Topology(tuple(map(Host, NAMES)), LINKS, (Switch("a"), Switch("b")))


@pytest.mark.parametrize("block", [1 << 10, 1 << 16])
@pytest.mark.parametrize("port", [4, 5], ids=["out", "in"])
def test_frames_go_round_it(port, block, monkeypatch):
    job, write, damaged = start(PLANES, "all-to-all", block, 4), Pipe.write, []

    def write_damaged(pipe, data):
        if len(data) > 2000 and port in pipe._links:
            damaged.append(data := data[:1000] + bytes([data[1000] ^ 1]) + data[1001:])
        write(pipe, data)

    monkeypatch.setattr(Pipe, "write", write_damaged)
    assert not any(finish(job))
    assert damaged
    assert max(step.duration_s for step in job.steps.values()) < 2
