"""Paths along the same links that share their frames, as across a bond."""

from collections import Counter

import numpy as np
import pytest

from tests.pump.rig import TICK_S, Rig, lane_to, noise, stream
from timeweave.errors import TimeweaveError
from timeweave.pump.tables import RECEIVE, SEND

FRAMES, FRAME_BYTES = 8, 4096


def twin(host, stripe):
    return host.net.add_path(1, [1], lane_to(1)[:-1] + bytes([stripe]), 0.0, 1e9)


def test_frames_leave_the_twin_on_which_they_are_late():
    with Rig(2, threads=0) as rig:
        near, far = rig.hosts
        twins = [twin(near, stripe) for stripe in range(2)]
        near.net.make_twins(twins)

        def deal(step, late):
            """The frames that each connection carried. That one's arrive some turns later."""
            shape = FRAMES * FRAME_BYTES, FRAME_BYTES
            near.output = lambda handle: None
            data, out = noise(shape[0], step), np.zeros(shape[0], np.uint8)
            runs = [
                near.start(stream(SEND, 1, *shape), [data], twins[:1], step),
                far.start(stream(RECEIVE, 0, *shape), [out], [], step),
            ]
            runs[0].pace(1 / (10 * TICK_S))  # delays count as shares of the step
            rig.turn(), rig.turn()
            carried, handles = Counter(), sorted(near.far_ends)
            for place in (1 - late, late):
                while frames := near.pump.pull(handles[place]):
                    carried[place] += len(frames)
                    far.pump.push(near.far_ends[handles[place]][1], frames)
                rig.turn(), rig.turn()
            assert (out == data).all() and not runs[0].progress().unacknowledged
            for run in runs:
                run.stop(retire=True)
            return [carried[place] // FRAME_BYTES for place in range(2)]

        deals = [deal(step, late=0) for step in range(5)]
        assert deals[0] == [4, 4] and deals[-1][0] <= 1


def test_only_distinct_paths_along_the_same_links_are_twins_and_only_once():
    with Rig(3, threads=0) as rig:
        host = rig.hosts[0]
        one, other, elsewhere = twin(host, 0), twin(host, 1), host.path(2)
        for numbers in [], [one, one], [one, elsewhere], [one, 99], [-1, one]:
            with pytest.raises(TimeweaveError, match="twins"):
                host.net.make_twins(numbers)
        host.net.make_twins([one, other])
        with pytest.raises(TimeweaveError, match="twins"):
            host.net.make_twins([other, one])
