"""When a frame in flight, or its acknowledgement, is taken for lost."""

from __future__ import annotations

from collections.abc import Collection
from enum import Enum, auto

from timeweave.protocol.fabric import cables
from timeweave.protocol.flows import FAILING, RESEND_S, RETRY_S
from timeweave.protocol.lateness import Delay, Lateness

MAX_RESEND_S = 6.0

PortQueue = tuple[float, float]  # the delay of the latest frame, and when that was heard


class Loss(Enum):
    OVERTAKEN = auto()  # on an ordered path, so it was dropped
    SILENT = auto()  # its path gives no answer, and may be dead
    UNANSWERED = auto()  # the answer to a copy will show what became of those before it


def loss(
    delay: Delay, lateness: Lateness, port_queue: PortQueue, on_trial: Collection[int], now: float
) -> Loss | None:
    frame, flow, delay_s = delay
    late_s = lateness.late_after_s()
    if (delay_s > late_s or flow.lossy) and flow.acked > frame.place:
        return Loss.OVERTAKEN
    # Relayed frames do get lost, and an old delay may have been a host's pause, so it wears off.
    seen = (flow.slow_s - flow.round_trip_s, flow.heard_s), port_queue
    queued_s = 1.5 * max(
        long_s - max(frame.sent_s - at_s, 0) if flow.relays else long_s for long_s, at_s in seen
    )
    silent_s = min(delay_s, now - flow.heard_s)
    # TCP repairs losses on one lane, but nothing repairs a relayed frame's receipt.
    hasty_s = max(2 * late_s / lateness.wariness, queued_s)
    patience_s = hasty_s if flow.relays and flow.lossy else max(RESEND_S, 3 * late_s, queued_s)
    if silent_s > min(patience_s * (1 + flow.setbacks / FAILING / 2), MAX_RESEND_S):
        return Loss.SILENT
    if frame.place <= flow.doubted:
        return None
    if flow.lossy:
        quiet_s = (now - max(frame.sent_s, flow.heard_s)) / (1 + flow.setbacks**2)
        lost = quiet_s > RETRY_S + 2 * max(flow.slow_s, flow.round_trip_s)
    else:
        lost = bool(flow.relays) and silent_s > hasty_s and not flow.setbacks
        lost = lost and cables(flow.path).isdisjoint(on_trial)
    return Loss.UNANSWERED if lost else None
