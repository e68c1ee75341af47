"""Probes on sites joined by wide links, where every train has to cross narrow ports."""

from dataclasses import replace
from itertools import count
from types import SimpleNamespace

import pytest

from benchmarks import clusters
from timeweave.model.topology_file import decode_topology
from timeweave.protocol.datagrams import ProbeResult
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.gauge import TRAIN_S, Gauge

SITES = decode_topology(b"""{
  "routing": "ecmp",
  "hosts": [{"name": "a0"}, {"name": "a1"}, {"name": "b0"}],
  "switches": [{"name": "a"}, {"name": "b"}],
  "links": [{"from": "a0", "to": "a", "gbps": 0.08}, {"from": "a1", "to": "a", "gbps": 0.08},
            {"from": "b0", "to": "b", "gbps": 0.08}, {"from": "a", "to": "b", "gbps": 10}]
}""")
FROM_A0, TO_A1, TRUNK = 0, 3, 6


def measure(links):
    """The orders that leave for probes of these links, and the readings of half a port's rate."""
    orders, readings = [], []
    fabric = Fabric(SITES, bytes, 9000)
    site = SimpleNamespace(
        host="a0",
        serials=count(),
        world=SimpleNamespace(now=lambda: 0.0, after=lambda *_: None),
        way=lambda *_: b"",
        post=lambda _, order: orders.append(order),
    )
    gauge = Gauge(site, SimpleNamespace(id=1, hosts=["a0", "a1", "b0"]), {})
    for link in links:
        assert gauge.measure(fabric, link, 1, {}, links, readings.append)
    for order in orders:
        gauge.on_result(fabric, ProbeResult(order.probe, fabric.rate[FROM_A0] / 2, 1e12))
    return orders, readings


def test_a_train_for_a_wide_link_fits_the_ports_on_its_route():
    (order,), _ = measure([TRUNK])
    assert order.packets * order.packet_bytes <= SITES.rate[FROM_A0] * TRAIN_S


def test_trains_that_share_a_port_are_not_held_to_its_whole_rate():
    _, (alone,) = measure([FROM_A0])
    assert (alone.measured, alone.ceiling) == pytest.approx((0.5, 1))
    _, together = measure([FROM_A0, TO_A1])
    assert [reading.ceiling for reading in together] == pytest.approx([0.5, 0.5])


def test_routes_are_known_where_switches_have_nothing_to_hash():
    spines = clusters.leaf_spine(2, 2, 2)
    assert Fabric(SITES, bytes, 9000).knows_routes and Fabric(spines, bytes, 9000).knows_routes
    assert not Fabric(replace(spines, routing="ecmp"), bytes, 9000).knows_routes
