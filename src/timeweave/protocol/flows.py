"""What a sender knows of each frame, and of each path that its frames take."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from timeweave.protocol import frames
from timeweave.protocol.slices import Edge, Path
from timeweave.protocol.world import Lane, Parts

FEW_FRAMES, FEW_BYTES = 16, 64 << 10  # the most in flight after a break, or on an untried path
RESEND_S, RETRY_S = 1.5, 0.05  # the waits for a silent flow, and after a break
FAILING = 3  # setbacks, after which frames try other paths


@dataclass(slots=True, eq=False)
class Frame:
    edge: Edge
    offset: int
    length: int  # bytes of payload
    due_s: float  # on the timetable
    read: Callable[[Frame], Parts]
    waits: int = 1  # for its time, and perhaps its data and credit
    kind: int = frames.DATA
    on_ack: Callable[[Frame], None] | None = None
    members: tuple[Frame, ...] = ()  # of a bundle
    serial: int = -1
    flow: Flow | None = None  # set while it is in flight
    sent_s: float = 0.0
    place: int = 0  # among the frames sent on its flow
    attempts: int = 0
    reports: int = 0
    given_up: tuple[tuple[Flow, float], ...] = ()  # where and when its earlier attempts went


@dataclass(slots=True, eq=False)
class Flow:
    """The frames on one path."""

    path: Path
    lane: Lane
    onward: list[Lane]  # the lanes after the first
    back: bytes  # the lanes that acknowledgements take as datagrams, if they do
    relays: list[int]
    round_trip_s: float
    rate_bytes_per_s: float
    credit_bytes: float
    queue: deque[Frame] = field(default_factory=deque)
    heard_s: float = float("-inf")
    reset_s: float = float("-inf")
    slow_s: float = 0.0  # the longest that an acknowledgement has lately taken
    frames: int = 0  # in flight
    most_frames: float = float("inf")
    frame_bytes: int = FEW_BYTES  # of the latest to be sent
    sent: int = 0
    acked: int = 0  # the place of the latest frame to be acknowledged
    doubted: int = 0  # the place of the latest frame to be sent before a setback
    setbacks: int = 0  # since `acked`: 1 for each loss, and FAILING for each timeout
    gathering: bool = False  # its small frames are waiting to leave together
    lossy: bool = False  # it has been known to lose a frame

    @property
    def few_frames(self) -> int:
        return min(FEW_BYTES // self.frame_bytes, FEW_FRAMES)
