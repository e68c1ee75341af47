"""Paths on a network where some links take seconds to cross."""

from types import SimpleNamespace

import pytest

from timeweave.model.topology import Host, Link, Topology
from timeweave.protocol.detours import Detours
from timeweave.protocol.fabric import Fabric

CABLES = [("a", "b", 0), ("a", "b", 2), ("b", "c", 0), ("b", "c", 5), ("a", "c", 10)]
NETWORK = Topology(
    tuple(map(Host, "abc")), tuple(Link(*ends, 1, 1e6 * latency_s) for *ends, latency_s in CABLES)
)
AB, AB_2_S, BC, BC_5_S, AC_10_S = range(0, 10, 2)
C = 2


def detours_of_a(avoid_links=()):
    part = SimpleNamespace(summary=SimpleNamespace(no_relay=(), avoid_links=avoid_links))
    roster = SimpleNamespace(me=0, hosts=["a", "b", "c"])
    return Detours(Fabric(NETWORK, bytes, 9000), part, roster, {})


def test_an_unplanned_pair_takes_more_links_to_save_seconds():
    assert detours_of_a().unplanned(C) == (AB, BC)


def test_no_haste_makes_a_pair_take_a_forbidden_link():
    assert detours_of_a(avoid_links=(BC,)).unplanned(C) == (AC_10_S,)


@pytest.mark.parametrize(
    ("limit_s", "expected"),
    [(15, (AB_2_S, BC_5_S)), (12, (AB, BC_5_S)), (1, (AB, BC)), (-1, (AB_2_S, BC_5_S))],
)
def test_a_path_gives_up_no_more_of_its_links_than_the_limit_needs(limit_s, expected):
    troubled = {AB: 2, BC: 2, AC_10_S: 9}
    assert detours_of_a().quicker((AB_2_S, BC_5_S), limit_s, C, 0, troubled) == expected
