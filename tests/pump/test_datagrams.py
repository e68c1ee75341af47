"""Frames as datagrams, between pumps in memory. harness/wires.h has a worse network."""

from collections import Counter
from math import inf

import numpy as np
import pytest

from tests.pump.rig import Host, Rig, lane_to, noise, stream
from timeweave.errors import TimeweaveError
from timeweave.pump.program import Builder
from timeweave.pump.tables import RECEIVE, SEND, Flags

SIZE, FRAME_BYTES, PORTS, HEAD_BYTES = 1 << 20, 100_000, 16, 48
PIECE_NUMBER = slice(36, 38)  # in a head
LATENCY_S, RATE = 0.01, 1e8  # a turn of the rig is half of that latency
SCOUTS_PER_S = 64  # that time adds to a host's budget


class Sprayer(Host):
    def __init__(self, rig, number, datagram_bytes=8972, seed=0):
        super().__init__(rig, number, len(rig.hosts), 0)
        self.pump.spray(2 * seed + number, datagram_bytes, 65_000, PORTS)
        assert self.net.spray(True)
        self.sent = []  # its bursts
        self.carry = lambda burst: [burst.data]  # gives what arrives of one
        rig.hosts[number] = self
        rig.callback(self.pump.close)

    def path(self, *hosts):
        return self.net.add_path(hosts[-1], hosts, self.way(*hosts), LATENCY_S, RATE)

    def output(self, handle):
        while burst := self.pump.pull_burst():
            self.sent.append(burst)
            for data in self.carry(burst):
                far = self.rig.hosts[burst.lane[0]].pump
                far.push_burst(lane_to(self.number), data, burst.datagram_bytes)

    @property
    def payload_bytes(self):
        return sum(len(burst.data) for burst in self.sent if has_payload(burst))


def has_payload(burst):
    return len(burst.data) > 2 * HEAD_BYTES


def datagrams(burst):
    size = burst.datagram_bytes
    return [burst.data[at : at + size] for at in range(0, len(burst.data), size)]


@pytest.fixture
def rig():
    with Rig(3, threads=0) as rig:
        for number in range(3):
            Sprayer(rig, number)
        yield rig


def start(rig, *relays, seed=0, step=0):
    """Returns both runs, and a function that waits for them and checks the bytes."""
    near, far = rig.hosts[:2]
    data, out = noise(SIZE, seed), np.zeros(SIZE, np.uint8)
    receiving = far.start(stream(RECEIVE, 0, SIZE, FRAME_BYTES), [out], [], step)
    sending = near.start(stream(SEND, 1, SIZE, FRAME_BYTES), [data], [near.path(*relays, 1)], step)

    def finish():
        rig.until(lambda: receiving.whole and not sending.progress().unacknowledged)
        assert (out == data).all()

    return sending, receiving, finish


@pytest.mark.parametrize("relays", [(), (2,)])
@pytest.mark.parametrize("datagram_bytes", [548, 1472, 8972, 65_000])
def test_frames_are_exact_at_any_mtu_and_are_sent_once(rig, datagram_bytes, relays):
    near = Sprayer(rig, 0, datagram_bytes)
    start(rig, *relays)[-1]()
    assert max(burst.datagram_bytes for burst in near.sent) == datagram_bytes
    assert near.payload_bytes < 1.01 * SIZE * datagram_bytes / (datagram_bytes - HEAD_BYTES)


@pytest.mark.parametrize("lost", [0, 1, -1])
def test_only_the_pieces_that_are_lost_go_again(rig, lost):
    near, count = Sprayer(rig, 0, 1472), Counter()

    def carry(burst):
        pieces = datagrams(burst)
        if len(pieces) > 2:
            count["lost"] += len(pieces.pop(lost))
        return pieces

    near.carry = carry
    sending, _, finish = start(rig)
    finish()
    assert count["lost"] and near.payload_bytes < 1.04 * SIZE + count["lost"]
    assert not sending.lost


def test_source_ports_that_lose_everything_are_left(rig):
    near = rig.hosts[0]
    near.carry = lambda burst: [burst.data] * (burst.port % 2)
    for step in range(4):
        near.sent.clear()
        sending, receiving, finish = start(rig, step=step)
        finish()
        sending.stop(True), receiving.stop(True)
    assert near.payload_bytes < 1.15 * SIZE  # even shares would take twice the size


def short_step(rig, path, number, turns, flags=0):
    """Whether all has come and been acknowledged within so many turns."""
    (near, far, _), shape = rig.hosts, (8 * 4096, 4096)
    data, out = noise(shape[0], number), np.zeros(shape[0], np.uint8)
    sending = near.start(stream(SEND, 1, *shape), [data], [path], number, flags=flags)
    receiving = far.start(stream(RECEIVE, 0, *shape), [out], [], number)
    for _ in range(turns):
        rig.turn()
    is_done = not sending.progress().unacknowledged
    sending.stop(True), receiving.stop(True)
    return is_done and (out == data).all()


@pytest.mark.parametrize("flags", [0, Flags.TINY | Flags.URGENT], ids=["paced", "tiny"])
def test_frames_find_the_one_port_in_eight_that_works_and_keep_to_it(rig, flags):
    near = rig.hosts[0]
    near.carry, path = (lambda burst: [burst.data] * (burst.port % 8 == 7)), near.path(1)
    assert short_step(rig, path, 0, 60, flags)
    assert short_step(rig, path, 1, 8, flags)


def test_frames_leave_the_ports_that_die_under_them(rig):
    near = rig.hosts[0]
    assert short_step(rig, path := near.path(1), 0, 10, Flags.URGENT)
    dead = {burst.port for burst in near.sent}
    near.carry = lambda burst: [burst.data] * (burst.port not in dead)
    assert short_step(rig, path, 1, 60, Flags.URGENT)


def test_a_host_is_reached_at_once_after_30_s_of_silence(rig):
    near = rig.hosts[0]
    near.carry = lambda burst: []
    assert not short_step(rig, path := near.path(1), 0, 6000)
    near.carry = lambda burst: [burst.data]
    assert short_step(rig, path, 1, 60)


def test_a_silent_host_gets_only_scouts_and_then_all_of_its_frames(rig):
    near = rig.hosts[0]
    near.carry = lambda burst: []
    sending, _, finish = start(rig)
    rig.until(lambda: rig.now_s > 1)
    near.sent.clear()
    rig.until(lambda: rig.now_s > 3)
    assert 0 < len(near.sent) < 100 and not near.payload_bytes
    assert len(sending.unanswered(1.0))  # so that Python can try other paths
    near.carry = lambda burst: [burst.data]
    finish()


def test_a_host_that_stays_silent_loses_its_frames(rig):
    rig.hosts[0].carry = lambda burst: []
    sending, *_ = start(rig)
    rig.until(lambda: sending.lost)
    assert 10 < rig.now_s < 11


def test_datagrams_of_an_agent_that_has_restarted_change_nothing(rig):
    """Its step has the same name, and the old one's datagrams never end a frame."""
    old = rig.hosts[0]
    old.carry = lambda burst: [it for it in datagrams(burst) if it[PIECE_NUMBER] != bytes(2)]
    _, receiving, _ = start(rig, seed=1)
    rig.until(lambda: old.payload_bytes > SIZE / 20)
    stale = [datagram for burst in old.sent for datagram in old.carry(burst)]
    receiving.stop(False)
    new, far = Sprayer(rig, 0, seed=1), rig.hosts[1]

    def carry(burst):
        for datagram in stale:
            far.pump.push_burst(lane_to(0), datagram)
        return [burst.data]

    new.carry = carry
    sending, _, finish = start(rig, seed=2)
    finish()
    assert stale and not sending.lost


def test_a_receiver_that_restarts_within_a_frame_gets_all_of_it(rig):
    near, far = rig.hosts[:2]
    data, out = noise(SIZE), np.zeros(SIZE, np.uint8)
    near.carry = lambda burst: [burst.data] * (near.payload_bytes < SIZE / 2)
    sending = near.start(stream(SEND, 1, SIZE, SIZE), [data], [near.path(1)])
    rig.until(lambda: near.payload_bytes > SIZE / 2)
    rig.linger()
    far, near.carry = Sprayer(rig, 1, seed=1), lambda burst: [burst.data]
    receiving = far.start(stream(RECEIVE, 0, SIZE, SIZE), [out], [])
    rig.until(lambda: not sending.progress().unacknowledged)
    assert receiving.whole and (out == data).all()


def test_a_damaged_frame_reaches_no_rank_and_is_reported(rig):
    near, far = rig.hosts[:2]
    near.carry = lambda it: [it.data[:-1] + bytes([it.data[-1] ^ has_payload(it)])]
    out = np.zeros(SIZE, np.uint8)
    far.start(stream(RECEIVE, 0, SIZE, FRAME_BYTES), [out], [])
    sending = near.start(stream(SEND, 1, SIZE, FRAME_BYTES), [noise(SIZE)], [near.path(1)])
    rig.until(lambda: np.count_nonzero(sending.unanswered(0)["lost"]) == SIZE // FRAME_BYTES + 1)
    assert not out.any()


def test_datagrams_keep_to_the_allowed_ports_unless_none_of_those_is_answered(rig):
    near, far = rig.hosts[:2]
    near.pump.allow_ports(lane_to(1), 0b0110), far.pump.allow_ports(lane_to(0), 0b1000)
    sending, receiving, finish = start(rig)
    finish()
    assert {it.port for it in near.sent} <= {1, 2} and {it.port for it in far.sent} == {3}
    sending.stop(True), receiving.stop(True)
    far.carry = lambda burst: [burst.data] * (burst.port != 3)
    start(rig, step=1)[-1]()


@pytest.mark.parametrize("given", [(100, 65_000, 8), (9000, 1000, 8), (1472, 65_000, 0)])
def test_impossible_sizes_are_refused(rig, given):
    with pytest.raises(TimeweaveError, match="cannot leave in bursts"):
        rig.hosts[0].pump.spray(1, *given)


def test_silent_hosts_share_one_budget_of_scouts():
    """If they are only late, a volley for each would make them later."""
    with Rig(41, threads=0) as rig:
        near = Sprayer(rig, 0)
        near.carry = lambda burst: []
        for host in range(1, 41):
            near.start(stream(SEND, host, 4096, 4096), [noise(4096, 0)], [near.path(host)], host)
        for _ in range(400):  # 2 s
            rig.turn()
        scouts = Counter(burst.lane[0] for burst in near.sent if not has_payload(burst))
        assert len(scouts) == 40 and sum(scouts.values()) < 1200


def run_for(rig, span_s):
    until_s = rig.now_s + span_s
    rig.until(lambda: rig.now_s >= until_s)


@pytest.fixture
def spent():
    """A host whose 80 peers have been silent for so long that its budget of scouts is spent."""
    with Rig(81, threads=0) as rig:
        near, *_ = (Sprayer(rig, number) for number in range(81))
        near.carry = lambda burst: []
        for host in range(1, 81):
            near.start(stream(SEND, host, 1024, 1024), [noise(1024, 0)], [near.path(host)], host)
        run_for(rig, 3)
        yield near


def scouts_in(near, span_s):
    """By peer."""
    near.sent.clear()
    run_for(near.rig, span_s)
    return Counter(burst.lane[0] for burst in near.sent if not has_payload(burst))


def test_once_the_budget_is_spent_silent_hosts_take_turns_at_what_time_adds(spent):
    scouts = scouts_in(spent, 4)
    assert scouts.total() <= 4 * SCOUTS_PER_S + 2
    assert len(scouts) == 80 and max(scouts.values()) <= min(scouts.values()) + 1


def test_late_echoes_earn_no_scouts(spent):
    held = {burst.lane[0]: burst for burst in reversed(spent.sent) if not has_payload(burst)}
    for host in range(1, 21):
        spent.rig.hosts[host].pump.push_burst(lane_to(0), held[host].data)
    scouts = scouts_in(spent, 1)
    assert sum(scouts[host] for host in range(21, 81)) <= SCOUTS_PER_S + 2


def test_hosts_that_answer_again_pay_for_finding_the_others(spent):
    spent.carry = lambda burst: [burst.data]
    assert len(scouts_in(spent, 0.3)) == 80  # a gap between volleys, where time alone needs 1.25 s


def test_a_host_that_has_long_been_silent_gets_single_scouts(rig):
    """All of its senders are calling it, and each has budget to spare."""
    near = rig.hosts[0]
    near.carry = lambda burst: []
    start(rig)
    run_for(rig, 2)
    assert 6 <= scouts_in(near, 2).total() <= 9


def test_so_does_one_that_has_said_that_it_is_behind(rig, monkeypatch):
    near, far = rig.hosts[:2]
    start(rig)
    with monkeypatch.context() as paused:
        paused.setattr(far, "output", lambda handle: None)
        run_for(rig, 0.02)
        near.carry = lambda burst: []
        run_for(rig, 0.3)
    far.output(0)
    run_for(rig, 0.3)
    assert 2 <= scouts_in(near, 0.75).total() <= 4


def paced_swap(peer):
    """Sends the first half of its buffer over its whole timetable, and receives the second."""
    builder, starts = Builder(1), np.arange(0, SIZE, 1 << 14)
    lengths = np.full(len(starts), 1 << 14)
    builder.segments(0, 0, 2 * SIZE)
    builder.rows(SEND, lengths, peer=peer, key=starts, source=starts, due_s=starts / SIZE)
    builder.rows(RECEIVE, lengths, peer=peer, key=starts, target=SIZE + starts)
    return builder


@pytest.mark.parametrize("stands_from_s", [0, 0.3])
def test_a_step_that_stood_still_goes_on_once_its_pace_is_raised(rig, stands_from_s):
    """Frames fall due while it stands, so their turns are worked out at that speed."""
    buffers = [noise(2 * SIZE, seed) for seed in (0, 1)]
    runs = [
        host.start(paced_swap(1 - me), [buffers[me]], [host.path(1 - me)])
        for me, host in enumerate(rig.hosts[:2])
    ]
    run_for(rig, stands_from_s)
    runs[0].pace(1e-6, inf, 0.5)
    run_for(rig, 0.2)
    runs[0].pace(1, inf)
    run_for(rig, 1.5)
    assert all(run.whole and not run.progress().unacknowledged for run in runs)
    assert (buffers[1][SIZE:] == buffers[0][:SIZE]).all()
