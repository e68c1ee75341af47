"""What a survey makes of the cables between two buildings."""

import pytest

from tests.survey.model import Model
from tests.survey.test_survey import fabric
from timeweave.model.topology import Link
from timeweave.remote.survey import Delivery

WINDOW_BYTES = 3 << 20


def sites(latency_us, racks=2):
    links = []
    for site in "ew":
        for leaf in (f"{site}L{rack}" for rack in range(racks)):
            links += [Link(f"h{leaf}x{slot}", leaf, 100, 2) for slot in range(3)]
            links += [Link(leaf, f"{site}S{k}", 100, 3) for k in range(2)]
    return fabric(links + [Link(f"eS{k}", f"wS{k}", 100, latency_us) for k in range(2)])


class Windowed(Model):
    """No flow has more than Linux's default window in flight."""

    def share(self, flows):
        most = [WINDOW_BYTES / self.trail(flow).round_trip_s for flow in flows]
        shares = zip(super().share(flows), most, strict=True)
        return [Delivery(min(share.bytes_per_s, limit), True) for share, limit in shares]


@pytest.mark.parametrize(("racks", "answers"), [(1, None), (1, "link"), (2, None), (2, "link")])
def test_an_unstated_latency_is_found_on_its_own_cables(racks, answers):
    truth = sites(2500, racks)
    found, report = Windowed(truth, answers).survey(sites(3, racks))
    assert found.latency_ps.tolist() == truth.latency_ps.tolist()
    named = [(each.kind, each.tail, each.latency_us) for each in report.differences]
    assert named == [("latency", "eS0", 2500), ("latency", "eS1", 2500)]


def test_a_window_is_not_taken_for_a_slow_cable():
    _, report = Windowed(sites(10_000), "link").survey(sites(10_000))
    assert report.differences == []
    [note] = report.notes
    assert "windows" in note and "eS0:wS0" in note


@pytest.mark.parametrize("racks", [1, 2])
def test_from_scratch_only_the_long_cables_are_long(racks):
    found, _ = Windowed(truth := sites(2500, racks), "link").survey(None)
    assert len(found.links) == len(truth.links)
    *short, one, other = sorted(link.latency_us for link in found.links)
    assert max(short) <= 3
    assert (one, other) == pytest.approx((2500, 2500), rel=0.01)
