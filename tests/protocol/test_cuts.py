"""What lost probes prove of a peer that answers no frame."""

from itertools import count
from unittest.mock import Mock

import pytest

from timeweave.protocol.agree.deadline.cuts import Cuts


@pytest.mark.parametrize("has_room", [False, True])
def test_lost_large_probes_show_a_cut_only_if_the_queue_has_room_for_their_bytes(has_room):
    fabric = Mock(mtu=9000, way=lambda *_: b"way")
    fabric.describe.return_value = Mock(rate_bytes_per_s=1e6, round_trip_s=0.001)
    context, step = Mock(), Mock(unanswered_paths=lambda _: [(0, 1)], fabric=fabric)
    context.roster, context.site.serials = Mock(me=0, hosts=("a", "b", "c")), count()
    cuts = Cuts(context)

    def post(_, probe):
        if has_room or not probe.padding:
            cuts.on_probe(probe, probe.due_s + 0.4)

    context.site.post = post
    found = [cuts.among(step, {1: tick / 4}, 100 + tick / 4) for tick in range(13, 160)]
    assert context.site.post_padded.call_count > 8
    assert found[-1] == {1: 159 / 4} if has_room else not any(found)
