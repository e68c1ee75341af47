"""A way across a bundle that lost every datagram, and then passes one, shows that it has healed."""

from itertools import count

from timeweave.protocol import tuning
from timeweave.protocol.coordinate.holes import Holes

BUNDLE = 6


def healings(is_lost, slow=lambda _: [BUNDLE]):
    """The gaps in which some bundle was found healed. `is_lost` takes the gap and a way."""
    ways = count()
    holes, found = Holes(lambda _: str(next(ways)).encode()), []
    for gap in range(40):
        sent = holes.due(slow(gap), gap * 1.01 * tuning.HOLE_GAP_S)
        assert len(sent) <= tuning.MOST_HOLES
        back = [holes.hear(*names) for way, *names in sent if not is_lost(gap, int(way))]
        found += [gap] * (BUNDLE in back)
    return found


def test_a_switch_that_is_back_is_found_at_the_next_try():
    assert healings(lambda gap, way: gap < 30 and way % 3 == 0) == [30]


def test_a_queue_that_overflows_for_a_moment_heals_nothing():
    assert not healings(lambda gap, _: gap % 10 < 3)


def test_a_bundle_that_is_no_longer_slow_gets_no_datagrams():
    assert not healings(lambda gap, _: gap < 30, lambda gap: [BUNDLE] * (gap < 20))
