"""The thresholds by which the pump shares and times its work. None bears on a right answer."""

from __future__ import annotations

from timeweave.pump import packing
from timeweave.pump.library import Codec, Limits

LIMITS = Limits(
    early_room_bytes=32 << 20,  # for frames whose step has not begun here
    spare_bytes=16 << 20,  # of buffers that wait to be used again
    shared_job_bytes=24 << 10,  # a job from this size is worth another thread's wake-up
    turn_bytes=256 << 10,  # read or written for one turn of the lock; more would leave the cache
    burst_bytes=300 << 10,  # of frames in one write or read, where the processor limits a step
    least_wake_bytes=24 << 10,  # so much of a frame is awaited with one wake-up
    most_wake_bytes=256 << 10,  # and no more, lest the socket's buffer fill first
    peeked_bytes=16 << 10,  # TCP would answer such a frame with a packet of its own
    spliced_bytes=48 << 10,  # from this size, two more system calls cost less than two copies
    grain_s=50e-6,  # sends this close to their time leave with the one before
    lazy_s=0.004,  # how long a tiny step's acknowledgements wait for each other
    loan_s=0.05,  # for which a short step lends the sockets to the agent's thread
    behind_s=300e-6,  # of unbroken work, before one more thread joins: a wake-up costs a frame
    slept_s=20e-6,  # a poll that takes longer had nothing to report at first
    spin_s=40e-6,  # for the lock: one thread that sleeps on it makes its next holder slow too
    stuck_s=3.0,  # a full relay gives up a connection that has taken nothing for this long
    feed_s=100e-6,  # between looks at an input that its rank is still copying
    held_s=30.0,  # for which a relay keeps the terms of a step that sends it no more
)

CODEC = Codec(
    *packing.FUNCTIONS,
    variant=packing.VARIANTS[-1],
    kinds=len(packing.Kind),
    sum_kind=packing.Kind.float32,  # as which a relay packs the sums that it has made
    kind_frames=512,  # between trials of every kind of float, which so add 1% to the encoding
    noise_frames=16,  # that would not pack, in a row; then only one in so many is tried
    recent_frames=8,  # by which a run judges how well its data packs now
    margin=1.01,  # by which they may be larger than the pace counts on, before it slows
)
