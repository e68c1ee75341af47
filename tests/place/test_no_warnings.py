"""Hosts that cannot reach each other put no NaN into a search."""

import numpy as np
import pytest

from timeweave.errors import InputError
from timeweave.model.topology import Host, Link, Topology
from timeweave.model.workload import Workload
from timeweave.plan import api
from timeweave.plan.place.search import place

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def pair_on_a_ring(apart, room=1 << 20, **limits):
    hosts = tuple(Host(f"h{at}", relay_buffer_bytes=room) for at in range(24))
    links = tuple(Link(f"h{at}", f"h{(at + 1) % 24}", 10 + at, duplex=False) for at in range(24))
    matrix = np.array([[0, 1 << 20], [0, 0]])
    return Workload(
        Topology(hosts, links, ()), "all-to-all", (0, apart), (1, 1), None, matrix, **limits
    )


def test_place_finds_a_faster_cable_where_no_host_may_relay():
    before, placed = place(pair_on_a_ring(1, no_relay=tuple(range(24))), range(24))
    assert placed.bound_s < before.bound_s / 2


def test_a_small_job_whose_relays_have_no_buffers_is_only_refused():
    with pytest.raises(InputError):
        api.plan(pair_on_a_ring(3, room=0))
