"""Long paths, whose frames take many connections."""

import numpy as np
import pytest

from tests.pump.rig import Rig, lane_to, noise, stream
from timeweave.errors import TimeweaveError
from timeweave.pump.tables import RECEIVE, SEND

SHAPE, PACKET_BYTES = (8 << 20, 32 << 10), 8948


def long_path(host, to=1):
    number = host.net.add_path(to, [to], lane_to(to), 0.01, 1e9)
    host.net.share_sheaf(number, number, PACKET_BYTES)
    return number


def start(rig):
    """Returns both runs, what is sent, where it is received, and the lanes that are dialled."""
    near, far = rig.hosts
    data, out, lanes, dial = noise(SHAPE[0]), np.zeros(SHAPE[0], np.uint8), [], near.dial
    near.dial = lambda lane: (lanes.append(lane), dial(lane))
    receiving = far.start(stream(RECEIVE, 0, *SHAPE), [out], [])
    sending = near.start(stream(SEND, 1, *SHAPE), [data], [long_path(near)], window=1)
    return sending, receiving, data, out, lanes


@pytest.mark.parametrize("threads", [0, 2])
def test_a_long_path_takes_a_connection_for_each_part_of_its_flight(threads):
    with Rig(2, threads) as rig:
        sending, receiving, data, out, lanes = start(rig)
        rig.until(lambda: receiving.whole and not sending.progress().unacknowledged)
        assert (out == data).all()
        assert 30 < len(set(lanes)) < 60


@pytest.mark.parametrize("dead_in_four", [1, 3])
def test_frames_leave_the_connections_that_a_hash_has_put_on_a_dead_link(dead_in_four):
    with Rig(2, threads=0) as rig:
        near, output = rig.hosts[0], rig.hosts[0].output
        near.output = lambda handle: handle % 4 < dead_in_four or output(handle)
        sending, receiving, data, out, _ = start(rig)
        rig.until(lambda: receiving.whole)
        assert (out == data).all()
        assert rig.now_s < 0.5 and not sending.lost


def test_frames_that_no_connection_takes_are_shown_to_python():
    with Rig(2, threads=0) as rig:
        rig.hosts[0].output = lambda handle: None
        sending, *_, lanes = start(rig)
        rig.until(lambda: rig.now_s > 0.1)
        assert not len(sending.unanswered(0))
        rig.until(lambda: rig.now_s > 0.3)
        assert sending.unanswered(0)["unheard_s"].max() > 0.29
        assert lane_to(1) in lanes


def test_only_long_paths_straight_to_one_host_share_a_sheaf():
    with Rig(3, threads=0) as rig:
        host = rig.hosts[0]
        one, elsewhere, short = long_path(host), long_path(host, 2), host.path(1)
        for pair in (one, elsewhere), (host.path(2, 1), one), (short, short), (one, 99), (-1, one):
            with pytest.raises(TimeweaveError, match="sheaf"):
                host.net.share_sheaf(*pair, PACKET_BYTES)
