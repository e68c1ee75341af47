"""However small a relay's buffer, no call makes an agent lay out millions of frames."""

import numpy as np
import pytest

from timeweave.errors import TimeweaveError
from timeweave.model.membership import Member, Membership
from timeweave.model.topology import Host, Link, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan_fallback
from timeweave.protocol.calls import HostCall, RankCall, Roster
from timeweave.protocol.cutter import SliceCutter
from timeweave.protocol.exchange.compiled import COMPILERS
from timeweave.protocol.exchange.tables import MANY_FRAMES
from timeweave.protocol.slices import Slice
from timeweave.pump.program import Program
from timeweave.pump.tables import RECEIVE, SEND

BLOCK = 128 << 20
LINE = Topology(
    tuple(Host(f"h{i}", relay_buffer_bytes=128) for i in range(3)),
    (Link("h0", "h1", 100.0), Link("h1", "h2", 100.0)),
)


def rows_of(host, collective, blocks, counts=None):
    schedule = plan_fallback(Workload(LINE, collective, (0, 2), (1, 1), size=2048))[0]
    members = Member("h0", 1, (0,)), Member("h2", 1, (1,))
    roster = Roster(Membership("job", "group", 0, members), f"h{host}")
    buffers = (np.empty(count * BLOCK, np.uint8).data for count in blocks)
    call = HostCall(roster, [RankCall(0, collective, "uint8", "sum", "", *buffers, counts)])
    made = COMPILERS[collective](call, Slice(SliceCutter(schedule, "v").cut(host))).builder
    return (made if isinstance(made, Program) else made.build()).rows


@pytest.mark.parametrize(
    ("collective", "blocks"),
    [("all-to-all", (2, 2)), ("all-gather", (1, 2)), ("reduce-scatter", (2, 1))],
)
def test_frames_grow_alike_at_both_ends(collective, blocks):
    here, there = (rows_of(host, collective, blocks) for host in (0, 2))
    sent, received = here[here["kind"] == SEND], there[there["kind"] == RECEIVE]
    assert len(sent) <= MANY_FRAMES and sent["length"].sum() == BLOCK
    assert np.array_equal(*(np.sort(it[["key", "length"]].copy()) for it in (sent, received)))


def test_a_call_whose_size_no_host_knows_is_refused_with_the_cause():
    with pytest.raises(TimeweaveError, match="relay_buffer_bytes"):
        rows_of(0, "all-to-all", (2, 2), np.full(4, BLOCK))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all frames are laid out at once")
def test_a_large_call_has_no_frame_over_its_relays_buffer():
    rows = rows_of(0, "all-to-all", (2, 2))
    assert rows["length"][rows["kind"] == SEND].max() <= LINE.hosts[1].relay_buffer_bytes
