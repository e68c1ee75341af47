"""The connections that paths share where switches hash. Here a strand's last byte is its hash."""

from collections import Counter
from itertools import count

import numpy as np
import pytest

from tests.pump.rig import Rig, noise, stream
from timeweave.errors import TimeweaveError
from timeweave.protocol.send.fans import FIRST_STRAND, STRANDS
from timeweave.pump.tables import LANE_BYTES, RECEIVE, SEND, Flags

FRAMES, FRAME_BYTES = 8, 4096


class Hashed:
    """One path with a fan, of which some strands lose everything."""

    def __init__(self, rig, dead):
        self.rig, (self.near, self.far), self.dead = rig, rig.hosts, set(dead)
        self.path, self.dials, self._strands = self.near.path(1), Counter(), {}
        self.near.net.share_fan(self.path, self.path, FIRST_STRAND)
        self.near.net.set_blind(True)
        self._dial, self._output = self.near.dial, self.near.output
        self.near.dial, self.near.output = self.dial, self.output

    def dial(self, lane):
        self._dial(lane)
        self.dials[lane[-1] - FIRST_STRAND] += 1
        self._strands[list(self.near.far_ends)[-1]] = lane[-1] - FIRST_STRAND

    def output(self, handle):
        while self._strands[handle] in self.dead and self.near.pump.pull(handle):
            pass
        self._output(handle)

    def step(self, number, turns, flags=0):
        """Whether all has come and been acknowledged."""
        shape = FRAMES * FRAME_BYTES, FRAME_BYTES
        data, out = noise(shape[0], number), np.zeros(shape[0], np.uint8)
        runs = [
            self.near.start(stream(SEND, 1, *shape), [data], [self.path], number, flags=flags),
            self.far.start(stream(RECEIVE, 0, *shape), [out], [], number),
        ]
        for _ in range(turns):
            self.rig.turn()
        is_done = not runs[0].progress().unacknowledged
        for run in runs:
            run.stop(retire=True)
        return is_done and (out == data).all()


@pytest.mark.parametrize("flags", [0, Flags.TINY | Flags.URGENT], ids=["paced", "tiny"])
def test_frames_find_the_one_strand_that_works_and_keep_to_it(flags):
    with Rig(2, threads=0) as rig:
        hashed = Hashed(rig, dead=range(STRANDS - 1))
        assert hashed.step(0, 60, flags)
        assert hashed.step(1, 8, flags)


def test_frames_leave_a_strand_that_dies_under_them():
    with Rig(2, threads=0) as rig:
        hashed = Hashed(rig, dead=())
        assert hashed.step(0, 10, Flags.URGENT)
        hashed.dead = set(hashed.dials)
        assert hashed.step(1, 60, Flags.URGENT)


def test_a_silent_peer_is_dialled_ever_more_seldom_and_reached_once_it_is_back():
    with Rig(2, threads=0) as rig:
        hashed = Hashed(rig, dead=range(STRANDS))
        assert not hashed.step(0, 6000)  # 30 s
        assert hashed.dials.total() < 20 * STRANDS
        hashed.dead = set()
        assert hashed.step(1, 60)


def test_a_net_that_knows_its_routes_takes_each_path_s_own_lane():
    with Rig(2, threads=0) as rig:
        hashed = Hashed(rig, dead=range(STRANDS))
        hashed.near.net.set_blind(False)
        assert hashed.step(0, 10) and list(hashed.dials) == [-FIRST_STRAND]


def test_only_known_paths_share_a_fan():
    with Rig(2, threads=0) as rig:
        host = rig.hosts[0]
        for numbers in (host.path(1), 9), (9, 0), (-1, 0):
            with pytest.raises(TimeweaveError, match="fan"):
                host.net.share_fan(*numbers, FIRST_STRAND)


@pytest.mark.parametrize(
    ("fans", "dead_leaves", "warned_leaves"),
    [(8, [0], {0, 2}), (200, [0], {0}), (200, [0, 1], {0, 2})],
    ids=["few fans", "one leaf", "two leaves"],
)
def test_a_host_with_many_fans_looks_for_dead_strands_only_where_it_has_cause(
    fans, dead_leaves, warned_leaves
):
    """Some leaves lose frames. A new fan that is warned begins with several strands."""
    with Rig(2, threads=0) as rig:
        hashed, lanes = Hashed(rig, dead=()), []
        net, rig.now_s = hashed.near.net, 100.0
        rig.turn()
        hashed.near.dial = lambda lane: (lanes.append(lane), hashed.dial(lane))

        def new_fan(name, leaf):
            path = net.add_path(1, [1], bytes([1, name]).ljust(LANE_BYTES, b"\0"), 0.0, 1e9)
            net.share_fan(path, path, FIRST_STRAND, leaf)
            return path

        paths, steps = [new_fan(1 + leaf, leaf) for leaf in range(fans)], count()
        for hashed.dead in set(), {0}:
            for leaf in dead_leaves:
                hashed.path = paths[leaf]
                assert hashed.step(next(steps), 30, Flags.URGENT)
        hashed.dead, warned = set(), set()
        for leaf in 0, 2:
            hashed.path, before = new_fan(250 + leaf, leaf), len(lanes)
            hashed.step(next(steps), 1)
            warned |= {leaf} if len(lanes) > before + 1 else set()
            rig.linger()
        assert warned == warned_leaves
