"""Remembers generations on this host, where no restore of a controller reaches."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from pathlib import Path

import msgspec
from xxhash import xxh3_64_digest

from timeweave.agent.threads import crew
from timeweave.model.membership import Membership
from timeweave.remote.durable import make_folder, write_durably
from timeweave.remote.rendezvous import family_of
from timeweave.remote.telemetry import Heartbeat, HeartbeatAnswer
from timeweave.remote.testimony import MAX_GENERATIONS, Mark, Testimony

log = logging.getLogger(__name__)

CHECKSUM_BYTES = 8
RETRY_S = 3.0
SAVED_WITHIN_S = 0.5  # for which a heartbeat waits, so that it can confirm a revocation


class Witness:
    def __init__(self, file: Path | None = None) -> None:
        self._file, self._known = file, _load(file) if file else Testimony()
        self._tag = self._saved_tag = ""  # of the leader's revocations
        self._must_testify = True
        self._changed, self._saved = asyncio.Event(), asyncio.Event()

    def note_entry(self, its: Membership) -> None:
        if its.generation > 0 and not family_of(its.group):
            generations = self._known.generations
            generations.pop(its.group, None)
            generations[its.group] = its.generation
            if len(generations) > MAX_GENERATIONS:
                del generations[next(iter(generations))]
            self._changed.set()

    def fill_in(self, beat: Heartbeat) -> None:
        beat.mark, beat.revoked, beat.saved = self._known.mark, self._tag, self._saved_tag
        beat.testimony = self._known if self._must_testify else None

    def hear(self, answer: HeartbeatAnswer) -> bool:
        """Returns whether the next heartbeat is due at once."""
        known, has_testified, self._must_testify = self._known, self._must_testify, answer.asks
        if (mark := answer.mark or known.mark) != known.mark and (
            has_testified or mark.era != known.mark.era or mark.revision > known.mark.revision
        ):
            known.mark = mark
            self._changed.set()
        if answer.mark and answer.agents != known.agents:
            known.agents = answer.agents
            self._changed.set()
        for group, generation in answer.judged.items():
            if known.generations.get(group) == generation:
                del known.generations[group]
                self._changed.set()
        return self._must_testify

    async def until_saved(self) -> None:
        if self._saved_tag != self._tag:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._saved.wait(), SAVED_WITHIN_S)

    async def keep_saving(self) -> None:
        has_warned = False
        while self._file:
            await self._changed.wait()
            tag, data = self._tag, msgspec.msgpack.encode(self._known)
            self._changed.clear()
            try:
                await crew.run(_save, self._file, data)
            except (OSError, MemoryError) as error:
                if not has_warned:
                    log.warning("cannot write to its cache", extra={"cause": str(error)})
                has_warned = True
                self._changed.set()
                await asyncio.sleep(RETRY_S)
            else:
                self._saved_tag = tag
                self._saved.set()


def _load(file: Path) -> Testimony:
    """The leader believes what a host remembers, so a damaged file counts as lost.

    A copy may be an old one, so it loses the mark by which a host vouches for a launch.
    """
    with contextlib.suppress(OSError, msgspec.DecodeError):
        saved = file.read_bytes()
        if saved[:CHECKSUM_BYTES] == xxh3_64_digest(data := saved[CHECKSUM_BYTES:]):
            known = msgspec.msgpack.decode(data, type=Testimony)
            with contextlib.suppress(FileNotFoundError):
                if _stamp_file(file).read_bytes() not in (b"", _stamp(file)):
                    known.mark = Mark()
            return known
    return Testimony()


def _save(file: Path, data: bytes) -> None:
    """A crash may leave it with no stamp, but never with a wrong one."""
    make_folder(file.parent)
    _stamp_file(file).unlink(missing_ok=True)
    write_durably(file, xxh3_64_digest(data) + data)
    _stamp_file(file).write_bytes(_stamp(file))


def _stamp_file(file: Path) -> Path:
    return file.with_name(f"stamp-of-{file.name}")


def _stamp(file: Path) -> bytes:
    """No program that copies a file can keep this."""
    return b"%d" % file.stat().st_ctime_ns
