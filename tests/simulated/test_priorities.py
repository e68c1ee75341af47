"""Tokens pass the gradients of their own job, starve none, and take nothing from another job."""

import pytest

from benchmarks.clusters import leaf_spine
from benchmarks.link_faults import last_uplinks
from tests.simulated.contest import contest
from timeweave.protocol.coordinate.links import Links

MIB = 1 << 20
LAYOUTS = {"same hosts": (range(8), range(8)), "only uplinks": (range(0, 8, 2), range(1, 8, 2))}
layouts = pytest.mark.parametrize(("ours", "theirs"), LAYOUTS.values(), ids=LAYOUTS)


@pytest.fixture
def racks(monkeypatch):
    """No healthy link may be rated slow, even for a round."""
    least, learn = [], Links.learn

    def learn_and_note(links, *given):
        yield from learn(links, *given)
        least.append(links.factors.min())

    monkeypatch.setattr(Links, "learn", learn_and_note)
    with contest(leaf_spine(4, 2, 2, ranks=1), slowdown=200) as racks:
        yield racks
    assert min(least) > 0.9


@pytest.mark.parametrize(
    ("layout", "size_mib"), [("same hosts", 4), ("same hosts", 8), ("only uplinks", 8)]
)
def test_tokens_pass_and_gradients_lose_only_that_time(racks, layout, size_mib):
    ours, theirs = LAYOUTS[layout]
    tokens = racks.group("all-to-all", ours, size_mib * MIB, priority=1)
    gradients = racks.group("reduce-scatter", theirs, 32 * MIB)
    tokens_s, gradients_s = racks.alone_s(tokens, gradients)
    gradients.start()
    assert max(racks.spaced_s(tokens, 3, gradients_s / 4)) < 1.2 * tokens_s
    assert gradients.wait_s() < gradients_s + 1.2 * 3 * tokens_s


@layouts
def test_gradients_end_in_time_on_links_that_tokens_never_leave(racks, ours, theirs):
    tokens = racks.group("all-to-all", ours, 16 * MIB, priority=1)
    # Either is planned for just under 1.5 s, the second on half of each uplink.
    gradients = racks.group("reduce-scatter", theirs, (40 if ours == theirs else 20) * MIB)
    tokens_s, _ = racks.alone_s(tokens, gradients)
    tokens.start(calls := int(22 / tokens_s))
    assert gradients.start(2).wait_s() < 22  # the two steps of an all-reduce, which has 30 s
    assert tokens.wait_s() < 1.2 * calls * tokens_s


@layouts
@pytest.mark.parametrize("timeout_s", [10, 30])
def test_giving_way_makes_no_call_miss_its_timeout(ours, theirs, timeout_s):
    """It is planned for a sixth to a third of that, and six times its plan would be too long."""
    with contest(leaf_spine(4, 2, 2, ranks=1), slowdown=25 * timeout_s) as racks:
        tokens = racks.group("all-to-all", ours, 16 * MIB, priority=1)
        size = (40 if ours == theirs else 20) * MIB
        gradients = racks.group("reduce-scatter", theirs, size, timeout_s=timeout_s)
        tokens_s, _ = racks.alone_s(tokens, gradients)
        tokens.start(int(timeout_s / tokens_s) + 1)
        assert gradients.start().wait_s() < 0.9 * timeout_s


def test_a_long_call_gets_through_windows_that_longer_ones_keep_full():
    with contest(leaf_spine(4, 2, 2, ranks=1), slowdown=1000) as racks:
        higher = racks.group("all-to-all", range(8), 64 * MIB, priority=1)
        lower = racks.group("all-to-all", range(8), 32 * MIB)
        _, lower_s = racks.alone_s(higher, lower)
        higher.start(8)
        assert lower.start().wait_s() < 7 * lower_s


def test_a_link_that_is_really_slow_is_found_while_gradients_are_held():
    topology = leaf_spine(4, 2, 2, ranks=1)
    faults = last_uplinks(topology, factor=0.25, count=1, at_step=0, until_step=1)
    with contest(topology, slowdown=200, faults=faults) as racks:
        tokens = racks.group("all-to-all", range(8), 8 * MIB, priority=1)
        gradients = racks.group("reduce-scatter", range(8), 32 * MIB)
        racks.alone_s(tokens, gradients)
        gradients.start(), tokens.start(4)
        racks.begin_faults()
        racks.idle(2)
        reported, links = racks.simulation.sender.reported(), len(topology.rate)
        assert reported.keys() == {links - 2, links - 1}  # its two directions, and no other
        assert list(reported.values()) == [pytest.approx(0.25, 0.2)] * 2


@pytest.mark.parametrize(
    "its_hosts",
    [range(0, 8, 2), range(1, 8, 2)],
    ids=["same", "others"],
)
def test_another_job_keeps_its_half(racks, its_hosts):
    tokens = racks.group("all-to-all", range(0, 8, 2), 32 * MIB, priority=100)
    gradients = racks.group("all-to-all", range(1, 8, 2), 32 * MIB, priority=1)
    other = racks.group("all-to-all", its_hosts, 8 * MIB, priority=-100, job="other")
    *_, alone_s = racks.alone_s(tokens, gradients, other)
    tokens.start(), gradients.start()
    assert 1.7 * alone_s < other.start().wait_s() < 2.2 * alone_s
    assert tokens.wait_s() < 0.75 * gradients.wait_s()
