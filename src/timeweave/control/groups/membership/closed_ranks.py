"""Which ranks have closed a group in order, and so have no more messages in it.

A receive from any rank may ask long afterwards, when that rank's agent and the leader that heard it
are both gone. So the word is stored, a launch's in one key, which goes with the launch's record.
An agent repeats it until it hears that it has been stored.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Iterable

import msgspec
from cachetools import LRUCache

from timeweave.control.groups.membership.archive import Archive
from timeweave.control.groups.membership.requests import MAX_NAME_LENGTH, MAX_RANKS
from timeweave.errors import TimeweaveError
from timeweave.remote.rendezvous import launch_name

GATHER_S = 1.0  # so that one write serves all the ranks that close together
MAX_LAUNCHES = 256  # in memory
MAX_FAMILIES, MAX_ENTRIES = 512, 100_000  # of one launch, so that they fit in one commit

Families = dict[str, set[int]]  # rank ids, by the family of routes; the latest is last


class Farewells:
    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._known: LRUCache[str, Families] = LRUCache(MAX_LAUNCHES)  # as they are stored
        self._unsaved: dict[str, Families] = {}

    def note(self, finished: Iterable[tuple[str, int]]) -> list[str]:
        """Returns the launches for which `save` must now be run."""
        launches = []
        for family, rank in finished:
            if len(family.encode()) > MAX_NAME_LENGTH or not 0 <= rank < MAX_RANKS:
                continue
            if rank in self._known.get(launch := launch_name(family), {}).get(family, ()):
                continue
            if launch not in self._unsaved:
                launches.append(launch)
            self._unsaved.setdefault(launch, {}).setdefault(family, set()).add(rank)
        return launches

    def unsaved(self, noted: Iterable[tuple[str, int]]) -> list[tuple[str, int]]:
        return [
            (family, rank)
            for family, rank in noted
            if rank in self._unsaved.get(launch_name(family), {}).get(family, ())
        ]

    async def among(self, family: str, ranks: frozenset[int]) -> frozenset[int]:
        stored = await self._read(launch := launch_name(family))
        unsaved = self._unsaved.get(launch, {})
        return (ranks & stored.get(family, set())) | (ranks & unsaved.get(family, set()))

    async def save(self, launch: str) -> None:
        """Until nothing of this launch's is unsaved."""
        while unsaved := self._unsaved[launch]:
            await asyncio.sleep(GATHER_S)
            with contextlib.suppress(TimeweaveError):
                families = dict(await self._read(launch))
                batch = {family: set(ranks) for family, ranks in unsaved.items()}
                for family, ranks in batch.items():
                    families[family] = families.pop(family, set()) | ranks
                _trim(families)
                if await self._archive.write_farewells(launch, msgspec.msgpack.encode(families)):
                    self._known[launch] = families
                    rest = ((it, ranks - batch.get(it, set())) for it, ranks in unsaved.items())
                    self._unsaved[launch] = {family: ranks for family, ranks in rest if ranks}
        del self._unsaved[launch]

    async def _read(self, launch: str) -> Families:
        if launch not in self._known:
            value = await self._archive.read_farewells(launch)
            families = msgspec.msgpack.decode(value, type=Families) if value else {}
            return self._known.setdefault(launch, families)
        return self._known[launch]


def _trim(families: Families) -> None:
    """The oldest go. Each has a name of up to 900 bytes, and 3 bytes for a rank."""
    count = sum(map(len, families.values()))
    while len(families) > MAX_FAMILIES or count > MAX_ENTRIES:
        count -= len(families.pop(next(iter(families))))
