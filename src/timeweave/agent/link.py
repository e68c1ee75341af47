"""A client's calls as packets: numbers them, and describes them to the C of `protocol.short`."""

from __future__ import annotations

from collections.abc import Callable
from functools import lru_cache

import msgspec
from msgspec.structs import replace

from timeweave.agent import ipc
from timeweave.agent.requests import SharedMemory, segments_of, unit_of
from timeweave.protocol.calls import RankCall
from timeweave.protocol.world import CallForm, Gapped

MAX_USED_SEGMENTS = 64

_decode, _encode = msgspec.msgpack.Decoder(ipc.Call).decode, msgspec.msgpack.Encoder().encode


def _gapped(message: msgspec.Struct, field: str) -> Gapped:
    """The bytes around one value. The mark for it is not UTF-8, so no text can hold that."""
    head, name, rest = _encode(replace(message, **{field: None})).partition(
        _encode(field) + b"\xc0"
    )
    return head + name[:-1], rest


class Link:
    def __init__(
        self, descriptor: int, memory: SharedMemory, refuse: Callable[[Exception], None]
    ) -> None:
        self.descriptor, self._memory = descriptor, memory
        self._refuse: Callable[[Exception], None] = refuse
        self.is_leased, self.next_step = False, 0
        self._used: dict[int, None] = {}  # segments, the latest last

    def close(self) -> None:
        self._refuse = lambda _: None

    def numbered(self, calls: list[RankCall]) -> list[RankCall]:
        for call in calls:
            call.step = self.next_step
        self.next_step += 1
        return calls

    def replay(self, packet: bytes) -> list[RankCall]:
        memory = self._memory
        try:
            return self.numbered(memory.repeat(packet) or memory.resolve(_decode(packet), packet))
        except Exception as error:
            self._refuse(error)
            return []

    def note_call(self, packet: bytes) -> CallForm:
        call, used = _decode(packet), self._used
        for segment in segments_of(call):
            used[segment] = used.pop(segment, None)
        while len(used) > MAX_USED_SEGMENTS:
            del used[next(iter(used))]
        return CallForm(_gapped(call, "buffers"), unit_of(call))

    def used_segments(self) -> dict[int, memoryview]:
        shared = self._memory.segments
        return {number: shared[number] for number in self._used if number in shared}

    @staticmethod
    @lru_cache(256)
    def held_form(version: str, fallback: bool) -> Gapped:
        return _gapped(ipc.Held(0, version, fallback), "step")

    @staticmethod
    def commit_forms() -> tuple[Gapped, Gapped]:
        return _gapped(ipc.Decided(0), "step"), _gapped(ipc.Committed(0), "step")

    @staticmethod
    def saving_forms() -> list[Gapped]:
        fields = dict.fromkeys(ipc.Committed.__struct_fields__)
        *heads, _ = _encode(replace(ipc.Committed(0), **fields)).split(b"\xc0")
        return [(head, b"") for head in heads]
