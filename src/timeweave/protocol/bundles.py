"""Small frames that wait for the same path travel as one.

A frame's headers, acknowledgement and chance of breaking its connection do not shrink with it, so
a hundred tiny frames cost a hundred times as much as one that holds them all.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterator

import msgspec

from timeweave.protocol import frames
from timeweave.protocol.flows import Flow, Frame

SMALL_BYTES = 2 << 10  # a frame this small may wait for others
STREAM_FRAMES, MAX_GATHER_S = 4, 0.05
MAX_BUNDLE_BYTES = 16 << 10
ENTRY_BYTES = 20  # the most that a frame's place in a bundle adds to it
NOWHERE = 1 << 63  # added to a bundle's offset, so that nothing can mistake it for data

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[tuple[int, int, int, bytes]]).decode


def gather_s(flow: Flow) -> float:
    """How long a small frame waits for others: not at all, unless a stream of them is under way."""
    return min(flow.round_trip_s / 8, MAX_GATHER_S) if flow.frames >= STREAM_FRAMES else 0


def join_first(queue: deque[Frame], room: int, arrived: Callable[[Frame], bool]) -> list[Frame]:
    """Join as many of a queue's first frames as fit in one. Returns those that had been sent."""
    room, members = min(room, MAX_BUNDLE_BYTES), []
    while queue and (room := room - queue[0].length - ENTRY_BYTES) >= 0:
        if not arrived(frame := queue.popleft()):
            members.append(frame)
    if len(members) < 2:
        queue.extendleft(members)
        return []
    # Late answers to these no longer count. That cannot go on for ever, as each join leaves fewer.
    queue.appendleft(_bundle(tuple(one for frame in members for one in frame.members or (frame,))))
    return [frame for frame in members if frame.attempts]


def _bundle(members: tuple[Frame, ...]) -> Frame:
    def acknowledged(_: Frame) -> None:
        for member in members:
            if member.on_ack:
                member.on_ack(member)

    body = _encode([(m.kind, m.edge.chunk, m.offset, b"".join(m.read(m))) for m in members])
    first = members[0]
    return Frame(
        first.edge,
        NOWHERE + first.offset,
        len(body),
        first.due_s,
        lambda _: [body],
        kind=frames.BUNDLE,
        on_ack=acknowledged,
        members=members,
    )


def unbundle(
    header: frames.Header, payload: memoryview
) -> Iterator[tuple[frames.Header, memoryview]]:
    """The frames in a checked bundle, as if each had come alone."""
    try:
        entries = _decode(payload)
    except msgspec.DecodeError as error:
        raise frames.Corrupt("a bundle cannot be read") from error
    for kind, chunk, offset, body in entries:
        yield (
            header._replace(length=len(body), offset=offset, chunk=chunk, kind=kind),
            memoryview(body),
        )
