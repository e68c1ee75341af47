"""Runs that share a link all get their frames onto it."""

from tests.pump.rig import POLICY, Rig, lane_to
from tests.pump.test_moving import Transfer
from timeweave.pump.pump import Net


def answer_slowly(rig, answers):
    for _ in range(30):
        rig.linger()
        rig.hosts[0].pump.push(next(iter(rig.hosts[0].far_ends)), answers.pop(0))


def test_a_wide_window_keeps_no_link_closed_to_a_narrow_one():
    with Rig(2, 0) as rig:
        answers, sender = [], rig.hosts[0]
        sender.net = Net(sender.pump, 4, 2, POLICY)  # the last two are relays' buffers
        rig.tamper = lambda host, frames: (answers.append(frames) or b"") if host else frames
        wide = []
        for step in range(1, 40):  # each leaves before the one before it is answered
            wide.append(Transfer(rig, 1000, 1000, step=step).receive(step=step))
            rig.now_s += 0.1
            rig.linger()
            if step == 1:
                narrow = Transfer(rig, 3000, 1000, window=1000).receive()
            else:
                sender.pump.push(next(iter(sender.far_ends)), answers.pop(0))
        assert narrow.receiver.whole


def test_the_line_at_one_link_leaves_room_for_the_line_at_the_next():
    with Rig(2, 0) as rig:
        answers, sender = [], rig.hosts[0]
        sender.net = Net(sender.pump, 4, 2, POLICY)
        rig.tamper = lambda host, frames: (answers.append(frames) or b"") if host else frames
        sender.path = lambda _: sender.net.add_path(1, (0, 1), lane_to(1), 0.0, 1e9)
        Transfer(rig, 100_000, 1000, window=1000, step=1).receive(step=1)
        rig.linger()
        del sender.path
        behind = Transfer(rig, 3000, 1000, window=1000).receive()
        answer_slowly(rig, answers)
        assert behind.receiver.whole


def test_a_run_does_not_wait_for_all_of_the_frames_of_the_one_before_it():
    with Rig(2, 0) as rig:
        answers = []
        rig.tamper = lambda host, frames: (answers.append(frames) or b"") if host else frames
        Transfer(rig, 100_000, 1000, window=1000, step=1).receive(step=1)
        rig.linger()
        behind = Transfer(rig, 3000, 1000, window=1000).receive()
        answer_slowly(rig, answers)
        assert behind.receiver.whole
