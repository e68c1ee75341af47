"""Bytes between pumps: directly and through relays, early, twice, damaged and cut short."""

import numpy as np
import pytest

from tests.pump.rig import Rig, lane_to, noise, stream
from timeweave.errors import TimeweaveError
from timeweave.pump.limits import LIMITS
from timeweave.pump.program import Builder
from timeweave.pump.pump import Route
from timeweave.pump.tables import (
    COPY,
    HEADER_BYTES,
    LOGGED,
    MAX_FRAME_BYTES,
    RECEIVE,
    SEND,
    Flags,
    Loss,
)


@pytest.fixture(params=[0, 4], ids=["in memory", "on sockets"])
def rig(request):
    with Rig(4, request.param) as rig:
        yield rig


@pytest.fixture
def memory():
    with Rig(4, 0) as rig:
        yield rig


class Transfer:
    """From host 0 to host 1."""

    def __init__(self, rig, size=100_003, frame_bytes=30_000, via=(), **how):
        self.rig, self.data, self.out = rig, noise(size), np.zeros(size, np.uint8)
        self.shape, self.path = (size, frame_bytes), rig.hosts[0].path(*via, 1)
        self.sender = rig.hosts[0].start(
            stream(SEND, 1, *self.shape), [self.data], [self.path], **how
        )

    def receive(self, **how):
        self.receiver = self.rig.hosts[1].start(
            stream(RECEIVE, 0, *self.shape), [self.out], [], **how
        )
        return self

    def acknowledged(self):
        return not self.sender.progress().unacknowledged

    def losses(self):
        return set(self.sender.unanswered(np.inf)["lost"].tolist())

    def resend(self, age_s=np.inf):
        rows = self.sender.unanswered(age_s)["row"]
        self.sender.resend(rows, np.full(len(rows), self.path))

    def finish(self, age_s=np.inf):
        self.rig.until(lambda: self.resend(age_s) or (self.receiver.whole and self.acknowledged()))
        assert np.array_equal(self.out, self.data)
        assert self.receiver.progress().received_bytes == len(self.data)


@pytest.mark.parametrize("via", [(), (2,), (3, 2)])
@pytest.mark.parametrize(
    ("size", "frame_bytes", "flags"),
    [
        (1, 1, Flags.TINY),
        (1, 1, Flags.TINY | Flags.SHORT),
        (5003, 7, 0),
        (500_003, 700, Flags.SHORT | Flags.LAZY),
        (1_000_003, 98_305, 0),
        (9 << 20, MAX_FRAME_BYTES, Flags.WIDE),
        (24 << 20, 300_007, Flags.WIDE),  # sent in place, and more than the sockets take at once
    ],
)
def test_bytes_arrive_exactly_with_no_resend(rig, via, size, frame_bytes, flags):
    transfer = Transfer(rig, size, frame_bytes, via, flags=flags).receive(flags=flags)
    transfer.finish()
    assert transfer.sender.progress().resends == 0
    rig.until(lambda: not any(host.pump.relay_room() for host in rig.hosts))


def test_a_frame_is_gathered_from_segments_and_scattered_into_copies(rig):
    data, outs = noise(300), [np.zeros(120, np.uint8) for _ in range(2)]
    sending, receiving = Builder(1), Builder(2)
    sending.segments(0, [200, 7, 0], [100, 0, 20])
    sending.rows(SEND, [120], peer=1)
    receiving.segments([0, 0, 1], [70, 0, 0], [50, 70, 120])
    receiving.rows(RECEIVE, [120], peer=0, target=0, count=2, stride=120)
    rig.hosts[0].start(sending, [data], [rig.hosts[0].path(1)])
    run = rig.hosts[1].start(receiving, outs, [])
    rig.until(lambda: run.whole)
    sent = np.r_[data[200:], data[:20]]
    assert np.array_equal(outs[1], sent) and np.array_equal(outs[0], np.roll(sent, -50))


def test_early_frames_wait_for_the_run_of_their_own_step_and_tag(rig):
    transfer = Transfer(rig, step=3, tag=1)
    rig.until(transfer.acknowledged)
    for other in {"step": 2, "tag": 1}, {"step": 3, "tag": 2}:
        transfer.receive(**other)
        rig.linger()
        assert not transfer.receiver.whole and not transfer.out.any()
        transfer.receiver.stop(retire=False)
    transfer.receive(step=3, tag=1).finish()


def test_early_frames_past_their_room_are_refused_and_can_be_sent_again(rig):
    transfer = Transfer(rig, LIMITS.early_room_bytes + (2 << 20), 1 << 20)
    rig.until(lambda: transfer.sender.lost)
    assert transfer.losses() == {Loss.NO_ROOM}
    transfer.receive().finish()


def test_frames_of_a_retired_step_are_acknowledged_and_dropped(rig):
    first = Transfer(rig).receive()
    first.finish()
    first.receiver.stop(retire=True)
    first.out[:] = 0
    rig.until(Transfer(rig).acknowledged)
    first.receive()
    rig.linger()
    assert not first.out.any()


def test_a_frame_that_comes_twice_counts_once(memory):
    memory.tamper = lambda sender, frames: 2 * frames
    Transfer(memory, via=(2,)).receive().finish()


def test_a_full_relay_refuses_and_holds_no_more_than_its_room(memory):
    relay = memory.hosts[2].pump
    relay.relay_room(50_000)
    held = []
    memory.tamper = lambda sender, frames: held.append(relay.relay_room()) or frames
    transfer = Transfer(memory, 300_000, 20_000, via=(2,)).receive()
    memory.until(lambda: transfer.sender.lost)
    assert transfer.losses() == {Loss.NO_ROOM}
    transfer.finish()
    assert 0 < max(held) <= 50_000


@pytest.mark.parametrize("via", [(), (2,)])
def test_no_damaged_bit_reaches_a_rank_and_the_step_still_finishes(via):
    for place in range(HEADER_BYTES + 12 * len(via) + 9):
        with Rig(3, 0) as rig:

            def damage(sender, frames, place=place, rig=rig):
                rig.tamper = lambda sender, frames: frames
                return (
                    frames[:place] + bytes([frames[place] ^ 1 << place % 8]) + frames[place + 1 :]
                )

            rig.tamper = damage
            transfer = Transfer(rig, 9, 9, via).receive()
            rig.linger()
            assert not transfer.out.any(), place
            rig.hosts[0].pump.reset(lane_to((*via, 1)[0]))  # in memory, no break is passed on
            transfer.finish()


def test_a_reset_loses_what_was_in_flight_and_a_resend_dials_again(memory):
    memory.tamper = lambda sender, frames: b""
    transfer = Transfer(memory).receive()
    memory.linger()
    memory.tamper = lambda sender, frames: frames
    memory.hosts[0].pump.reset(lane_to(1))
    memory.until(lambda: transfer.sender.lost)
    assert transfer.losses() == {Loss.CUT} and memory.hosts[0].breaks == 1
    transfer.finish()


def test_a_window_bounds_the_bytes_in_flight(memory):
    memory.tamper = lambda sender, frames: frames * (sender == 0)
    transfer = Transfer(memory, 100_000, 10_000, window=35_000).receive()
    memory.linger()
    assert transfer.receiver.progress().received_bytes == 30_000


def test_a_copy_passes_a_full_window_and_its_answer_counts(memory):
    memory.tamper = lambda sender, frames: b""
    transfer = Transfer(memory, 20_000, 10_000, window=10_000).receive()
    memory.linger()
    memory.tamper = lambda sender, frames: frames
    for row in (1, 0, 7):  # one that has never left, the lost one, and none
        transfer.sender.copy(row, memory.hosts[0].path(2, 1))
    memory.hosts[0].pump.advance(memory.now_s + 0.2)
    memory.now_s += 0.2
    transfer.sender.copy(0, memory.hosts[0].path(2, 1))  # its connection is stuck by now
    transfer.finish()
    assert transfer.sender.progress().resends == 1


def test_two_copies_at_once_may_share_their_first_connection(memory):
    memory.tamper = lambda sender, frames: b""
    transfer = Transfer(memory, 10_000, 10_000).receive()
    memory.linger()
    memory.tamper = lambda sender, frames: frames
    for relays in ((2, 0, 2), (2,)):
        transfer.sender.copy(0, memory.hosts[0].path(*relays, 1))
    assert transfer.sender.progress().resends == 2
    transfer.finish()


def test_a_new_route_leaves_an_old_resend_on_its_path(memory):
    memory.tamper = lambda sender, frames: b""
    transfer = Transfer(memory, 20_000, 10_000, window=20_000).receive()
    memory.linger()
    memory.now_s += LIMITS.stuck_s
    memory.turn()
    route, other = transfer.sender.route, memory.hosts[0].path(2, 1)
    transfer.sender.reroute(Route(route.paths, route.shares, route.windows / 2))
    transfer.sender.resend([0], [other])  # it waits for the other frame's room on the last link
    transfer.sender.reroute(route)
    memory.tamper = lambda sender, frames: frames
    transfer.sender.resend([1], [other])
    transfer.finish()
    assert set(np.frombuffer(transfer.sender.stop(True), LOGGED)["path"]) == {other}


def test_sends_leave_when_they_are_due_and_not_past_the_limit(memory):
    builder = Builder(1)
    builder.segments(0, 0, 4)
    builder.rows(SEND, [1] * 4, key=range(4), source=range(4), due_s=[0.3, 0.1, 0.2, 0.4])
    run = memory.hosts[0].start(builder, [noise(4)], [memory.hosts[0].path(1)], limit_s=0.35)
    unsent = []
    for time_s in 0.09, 0.15, 0.25, 0.31, 2:
        memory.until(lambda time_s=time_s: memory.now_s >= time_s)
        unsent.append(run.progress().unsent)
    run.pace(1)
    memory.linger()
    assert [*unsent, run.progress().unsent] == [4, 3, 2, 1, 1, 0]


def test_what_a_stopped_sender_writes_over_its_input_reaches_nobody():
    """Sockets still refer to its pages."""
    with Rig(2, 4) as rig:
        for step in range(6):
            how = {"step": step, "flags": Flags.WIDE}
            transfer = Transfer(rig, 24 << 20, 64 << 10, **how).receive(**how)
            sent = transfer.data.copy()
            rig.until(lambda run=transfer.receiver: run.progress().received_bytes > 1 << 20)
            transfer.sender.stop(retire=False)
            np.invert(sent, out=transfer.data)
            rig.linger()
            transfer.receiver.stop(retire=True)
            assert ((transfer.out == sent) | (transfer.out == 0)).all()


def test_a_stopped_run_s_buffers_are_no_longer_touched():
    with Rig(2, 4) as rig:
        for step in range(6):
            how = {"step": step, "flags": Flags.WIDE}
            transfer = Transfer(rig, 24 << 20, 256 << 10, **how).receive(**how)
            rig.until(lambda run=transfer.receiver: run.progress().received_bytes)
            transfer.receiver.stop(retire=True)
            transfer.out[:] = 0
            rig.until(transfer.acknowledged)
            assert not transfer.out.any()


@pytest.mark.parametrize(
    "columns",
    [
        {"source": 91, "target": 0},
        {"source": 0, "target": 91},
        {"source": -1, "target": 0},
        {"source": 0, "target": 10, "count": 2, "stride": 81},
        {"source": 0, "target": 10, "count": 2**31 - 1, "stride": 2**62},
        {"source": 0, "target": 10, "partial": 0},
    ],
)
def test_a_row_that_leaves_its_space_is_refused(columns):
    builder = Builder(1)
    builder.segments(0, 0, 100)
    builder.rows(COPY, [10], **columns)
    with pytest.raises(TimeweaveError, match="inconsistent"):
        builder.build()


def test_a_buffer_that_is_too_short_is_refused(memory):
    with pytest.raises(TimeweaveError, match="do not fit"):
        memory.hosts[0].start(stream(RECEIVE, 1, 100, 10), [noise(99)], [])


def test_lent_sockets_go_back_to_the_threads_if_their_borrower_stalls():
    with Rig(2, 1) as rig:
        Transfer(rig, flags=Flags.SHORT).receive(flags=Flags.SHORT).finish()
        how = {"step": 1, "flags": Flags.SHORT}
        transfer = Transfer(rig, limit_s=-1, **how).receive(**how)
        rig.hosts.pop()  # nothing calls into the receiver's pump from now on
        transfer.sender.pace(1)
        rig.until(transfer.acknowledged)
        assert np.array_equal(transfer.out, transfer.data)


@pytest.mark.parametrize("early", [False, True])
@pytest.mark.parametrize("via", [(), (3,)])
def test_a_frame_that_reaches_another_host_than_its_own_is_refused(rig, via, early):
    """As when two hosts have swapped addresses. Both expect as many bytes from the sender."""
    data, out, shape = noise(1000), np.zeros(1000, np.uint8), (1000, 1000)
    sender = rig.hosts[0].start(stream(SEND, 1, *shape), [data], [rig.hosts[0].path(*via, 2)])
    if early:
        rig.linger()
    stranger = rig.hosts[2].start(stream(RECEIVE, 0, *shape), [out], [])
    rig.until(lambda: sender.lost or stranger.whole)
    assert not stranger.whole and not out.any()


def test_a_halted_run_keeps_the_frames_that_are_due(rig):
    transfer = Transfer(rig, limit_s=-1.0).receive()
    transfer.sender.halt(True)
    transfer.sender.halt(True)
    transfer.sender.pace(1.0, shift_s=10.0)
    rig.linger()
    assert transfer.sender.progress().unsent == 4
    transfer.sender.halt(False)
    transfer.sender.halt(False)
    transfer.finish()


def test_a_halted_run_keeps_the_frames_that_wait_for_a_window(memory):
    transfer = Transfer(memory, window=1).receive()
    memory.until(lambda: transfer.sender.progress().unsent < 4)
    transfer.sender.halt(True)
    unsent = transfer.sender.progress().unsent
    memory.linger()
    assert transfer.sender.progress().unacknowledged == unsent > 0
    transfer.sender.halt(False)
    transfer.finish()
