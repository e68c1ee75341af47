"""What a relay does with frames that it cannot pass on at once."""

from __future__ import annotations

from timeweave.protocol import frames
from timeweave.protocol.relay import STUCK_S, Relay

ROOM = 100
DEAD, LIVE = b"d" * 12, b"l" * 12


class World:
    """Lanes that never finish a write."""

    def __init__(self):
        self.time_s, self.timers, self.sent, self.resets = 0.0, [], [], []
        self.relay = Relay(self, 1)

    def now(self):
        return self.time_s

    def after(self, delay_s, action):
        self.timers.append((self.time_s + delay_s, action))

    def send(self, lane, parts, done):
        self.sent.append(lane)

    def reset(self, lane):
        self.resets.append(lane)

    def wait(self, for_s):
        self.time_s += for_s
        timers, self.timers = self.timers, []
        for due_s, action in timers:
            if due_s <= self.time_s:
                action()
            else:
                self.timers.append((due_s, action))

    def forward(self, lane, size, hold_s=0.0):
        header = frames.Header(size, 1, *[0] * 10, False, False)
        self.relay.forward(header, frames.HOP.pack(hold_s, lane), memoryview(bytes(size)), ROOM)


def test_frames_behind_a_dead_lane_do_not_keep_a_relay_full():
    world = World()
    world.forward(DEAD, 90)
    world.forward(LIVE, 90)
    assert (world.sent, world.resets) == ([DEAD], [])
    world.wait(STUCK_S + 1)
    world.forward(LIVE, 90)
    assert (world.sent, world.resets, world.relay.held_bytes) == ([DEAD, LIVE], [DEAD], 90)


def test_a_full_relay_does_not_wait_for_the_timetable():
    world = World()
    world.forward(LIVE, 90, hold_s=5)
    assert world.sent == []
    world.forward(LIVE, 90)
    world.wait(6)
    assert world.sent == [LIVE]


def test_a_pause_keeps_frames_until_it_ends_or_they_are_purged():
    world = World()
    world.relay.pause(1)
    world.forward(DEAD, 10)
    world.relay.purge()
    world.forward(LIVE, 20)
    assert world.sent == []
    world.wait(1)
    assert (world.sent, world.relay.held_bytes) == ([LIVE], 20)
