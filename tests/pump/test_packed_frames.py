"""Frames that cross a scarce link are packed, and arrive exactly whatever becomes of them."""

import ctypes
from ctypes import c_int, c_size_t, c_void_p

import numpy as np
import pytest
from ml_dtypes import bfloat16

from tests.pump.rig import Rig, noise, stream
from timeweave.bench import tensors
from timeweave.pump import packing, pump
from timeweave.pump.library import Codec
from timeweave.pump.limits import CODEC
from timeweave.pump.program import Builder
from timeweave.pump.tables import HEADER_BYTES, MAX_FRAME_BYTES, RECEIVE, SEND, Flags, Loss

EVERY_LINK = np.ones(4, bool)


@pytest.fixture(params=[0, 4], ids=["in memory", "on sockets"])
def rig(request):
    with Rig(4, request.param) as rig:
        yield rig


@pytest.fixture
def memory():
    with Rig(4, 0) as rig:
        yield rig


def tensor(size, dtype=bfloat16):
    return tensors.values("activations", np.dtype(dtype), size).view(np.uint8)[:size].copy()


class Transfer:
    """From host 0 to host 1."""

    def __init__(self, rig, data, frame_bytes=30_001, via=(), scarce=EVERY_LINK, **how):
        self.rig, self.data, self.out = rig, data, np.zeros_like(data)
        self.shape, self.path = (len(data), frame_bytes), rig.hosts[0].path(*via, 1)
        program = stream(SEND, 1, *self.shape)
        self.sender = rig.hosts[0].start(program, [data], [self.path], scarce=scarce, **how)

    def finish(self, **how):
        """Returns the gain."""
        receiver = self.rig.hosts[1].start(stream(RECEIVE, 0, *self.shape), [self.out], [], **how)

        def done():
            rows = self.sender.unanswered(np.inf)["row"]
            self.sender.resend(rows, np.full(len(rows), self.path))
            return receiver.whole and not self.sender.progress().unacknowledged

        self.rig.until(done)
        self.sent, self.received = self.sender.progress(), receiver.progress()
        assert np.array_equal(self.out, self.data)
        assert self.received.received_bytes == len(self.data)
        return len(self.data) / (len(self.data) - self.sent.saved_sent_bytes)


@pytest.mark.parametrize("via", [(), (3, 2)])
@pytest.mark.parametrize(
    ("size", "frame_bytes", "flags", "least_gain"),
    [
        (300_003, 3001, 0, 1.4),  # many leave in one write
        (1_000_003, 32_769, 0, 1.45),
        (3_000_001, 300_007, Flags.WIDE, 1.45),
        (MAX_FRAME_BYTES + 1, MAX_FRAME_BYTES, Flags.WIDE, 1.45),
    ],
)
def test_frames_that_are_cut_inside_elements_pack_as_well(
    rig, via, size, frame_bytes, flags, least_gain
):
    transfer = Transfer(rig, tensor(size), frame_bytes, via, flags=flags)
    assert transfer.finish(flags=flags) > least_gain and not transfer.sent.resends
    assert transfer.received.saved_received_bytes == transfer.sent.saved_sent_bytes
    assert transfer.received.scarce_received_bytes == transfer.sent.scarce_sent_bytes == size
    rig.until(lambda: not any(host.pump.relay_room() for host in rig.hosts))


@pytest.mark.parametrize(
    ("dtype", "least_gain"), [(np.float32, 1.17), (np.float16, 1.12), (np.uint8, 1.15)]
)
def test_a_run_finds_the_kind_of_its_floats(memory, dtype, least_gain):
    assert Transfer(memory, tensor(500_000, dtype)).finish() > least_gain


def test_frames_that_leave_with_a_trial_do_not_undo_what_it_found(memory):
    """Sums of a few bfloat16s pack a little as bfloat16s too."""
    terms = tensor(4_000_000).view(bfloat16).reshape(8, -1)
    sums = terms.astype(np.float32).sum(axis=0).view(np.uint8)
    assert Transfer(memory, sums, frame_bytes=4096).finish() > 1.55


@pytest.mark.parametrize(("frame_bytes", "flags"), [(2001, 0), (30_001, 0), (100_001, Flags.WIDE)])
def test_data_may_turn_to_noise_and_back_at_any_byte(rig, frame_bytes, flags):
    """Those of the last size are spliced while they are noise."""
    part = 40 * max(frame_bytes, 16_000) + 778  # frames of one write are all judged alike
    data = np.concatenate([tensor(part), noise(part), tensor(2 * part), noise(1234), tensor(part)])
    assert 1.25 < Transfer(rig, data, frame_bytes, flags=flags).finish(flags=flags) < 1.36


def test_noise_and_frames_that_cross_no_scarce_link_go_as_they_are(memory):
    assert Transfer(memory, noise(200_000)).finish() == 1
    elsewhere = np.array([True, False, True, True])
    direct = Transfer(memory, tensor(200_000), scarce=elsewhere, step=1)
    assert direct.finish(step=1) == 1 and not direct.sent.scarce_sent_bytes
    assert Transfer(memory, tensor(200_000), via=[2], scarce=elsewhere, step=2).finish(step=2) > 1.4


def test_early_frames_and_repeats_are_placed_once(rig):
    transfer = Transfer(rig, tensor(200_000))
    rig.until(lambda: transfer.sender.progress().scarce_sent_bytes)
    transfer.sender.resend(np.arange(7), np.full(7, transfer.path))
    rig.until(lambda: not transfer.sender.progress().unacknowledged)
    assert 1.4 < transfer.finish() < 1.5


def test_links_count_the_bytes_on_the_wire(memory):
    transfer = Transfer(memory, tensor(300_000), 30_000)
    transfer.finish()
    (count,) = memory.hosts[0].net.summary()[0]
    wire_bytes = 300_000 - transfer.sent.saved_sent_bytes + 10 * 2 * HEADER_BYTES
    assert count["sent_bytes"] == count["bytes"] == wire_bytes


@pytest.mark.parametrize("place", [*range(24), 1000, 10_000, -40, -1])
def test_a_damaged_code_is_refused_and_its_frame_goes_again_plain(memory, place):
    lengths = []

    def damage(sender, frames):
        frames = bytearray(frames)
        if sender == 0 and len(frames) > 1000:
            frames[place + HEADER_BYTES * (place >= 0)] ^= 0x10 * (not lengths)
            lengths.append(len(frames) - HEADER_BYTES)
        return bytes(frames)

    memory.tamper = damage
    transfer = Transfer(memory, tensor(30_000), 30_000)
    memory.until(lambda: transfer.sender.lost)
    assert transfer.sender.unanswered(np.inf)["lost"].tolist() == [Loss.DAMAGED]
    transfer.finish()
    assert lengths[0] < 21_000 and lengths[1:] == [30_000]


def test_a_fault_in_the_codec_costs_only_time(monkeypatch):
    @ctypes.CFUNCTYPE(c_size_t, c_void_p, c_int, c_size_t, c_void_p, c_size_t, c_void_p)
    def encode_other_bytes(packer, kind, offset, payload, length, code):
        return packing.library.pack_encode(packer, kind, offset, bytes(length), length, code)

    faulty = Codec.from_buffer_copy(CODEC)
    faulty.encode = ctypes.cast(encode_other_bytes, c_void_p)
    monkeypatch.setattr(pump, "CODEC", faulty)
    with Rig(4, 0) as rig:
        transfer = Transfer(rig, tensor(300_000), 30_000)
        transfer.finish()
        assert transfer.sent.resends == 10


@pytest.mark.parametrize(("make", "last_s"), [(tensor, 1.0), (noise, 1 / (0.68 * CODEC.margin))])
def test_a_timetable_slows_while_frames_are_larger_than_its_pace_counts_on(memory, make, last_s):
    builder, starts = Builder(1), np.arange(200) * 8000
    builder.segments(0, 0, 200 * 8000)
    due_s = np.linspace(0, 1, 200)
    builder.rows(SEND, np.full(200, 8000), peer=1, key=starts, source=starts, due_s=due_s)
    host = memory.hosts[0]
    run = host.start(builder, [make(200 * 8000)], [host.path(1)], scarce=EVERY_LINK, ratio=0.68)
    memory.until(lambda: not run.progress().unsent)
    assert memory.now_s == pytest.approx(last_s, abs=0.03)
