"""Which of this host's ranks have left their launches in order, and so send no more messages.

A receive from any rank may ask long afterwards, when this agent and the leader have been replaced.
So heartbeats repeat it, and an agent that stops leaves it to the next.
"""

from __future__ import annotations

import contextlib
from pathlib import Path

import msgspec
from cachetools import FIFOCache

from timeweave.remote.rendezvous import Holding, launch_name

MAX_LAUNCHES = 16
MAX_RANKS, MAX_NAME_LENGTH = 4096, 1000  # a client must not make heartbeats too long to send


class Farewells:
    def __init__(self, file: Path) -> None:
        self._file = file
        self._latest: FIFOCache[str, Holding] = FIFOCache(MAX_LAUNCHES)  # by launch
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeError):
            for each in msgspec.msgpack.decode(file.read_bytes(), type=list[Holding]):
                self.note(each.group, each.ranks)

    def note(self, family: str, ranks: tuple[int, ...]) -> None:
        known = self._latest.get(launch := launch_name(family))
        ranks = tuple({*ranks, *(known.ranks if known and known.group == family else ())})
        if len(family) <= MAX_NAME_LENGTH and len(ranks) <= MAX_RANKS:
            self._latest[launch] = Holding(family, 0, ranks, closed=True)

    def holdings(self) -> list[Holding]:
        return list(self._latest.values())

    def bequeath(self) -> None:
        if holdings := self.holdings():
            with contextlib.suppress(OSError):
                self._file.parent.mkdir(parents=True, exist_ok=True)
                self._file.write_bytes(msgspec.msgpack.encode(holdings))
