"""Lets the next agent say in which generation this host's ranks ended, if they die with this one.

After a restart of the controllers, a rank that is missing may have gone on elsewhere, unless its
agent says that it ended in the generation on record. So an agent notes each process's generation
before the process can work in it, and publishes the marker that will show the process's end.

A disk can be rolled back, and another machine can take a host's name. The notes are therefore kept
in the machine's memory, and count only in the same boot. A missing note or marker claims nothing,
so any trouble with them costs only what they would have gained.
"""

from __future__ import annotations

import contextlib
import os
import shutil
import stat
import time
from pathlib import Path

import msgspec

from timeweave.agent.beacon import Beacon, Watch
from timeweave.model.membership import Membership
from timeweave.remote.boot import BOOT_ID

MEMORY, PREFIX = Path("/dev/shm"), "timeweave-notes-"
MAX_NOTES = 256
KEPT_S = 60.0  # after its process has ended, in case this agent dies before it has told anybody
STALE_S = 3600.0  # after which another agent removes a folder that nobody keeps fresh


class Note(msgspec.Struct, array_like=True):
    marker: str
    membership: Membership  # without its members
    ranks: tuple[int, ...]


def has_ended(marker: Path) -> bool:
    try:
        if marker.is_socket():
            Watch(marker.parent, marker.name)
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


def _is_own(folder: Path) -> bool:
    """Any user may put a folder or a link there."""
    its = folder.lstat()
    return its.st_uid == os.getuid() and stat.S_ISDIR(its.st_mode) and not its.st_mode & 0o077


def _sweep() -> None:
    """Remove what agents have left that never had a successor."""
    for folder in MEMORY.glob(PREFIX + "*"):
        with contextlib.suppress(OSError):
            if _is_own(folder) and time.time() > folder.stat().st_mtime + STALE_S:
                shutil.rmtree(folder)


class CrashNotes:
    def __init__(self, name: str) -> None:
        """No other cluster or host has that `name`."""
        self._folder = MEMORY / (PREFIX + name)
        self._file = self._folder / "notes"
        self._notes: dict[tuple[str, str], Note] = {}  # by marker and launch, oldest first
        self._inherited: set[tuple[str, str]] = set()  # whose end only these notes can tell
        self._ended_s: dict[str, float] = {}  # by marker
        self._boot = ""  # empty while it keeps no notes

    def inherit(self) -> None:
        _sweep()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._boot = BOOT_ID.read_text()
            data = self._file.read_bytes() if self._has_folder() else b""
            boot, notes = msgspec.msgpack.decode(data, type=tuple[str, list[Note]])
            if boot == self._boot:
                self._notes = {(it.marker, it.membership.group): it for it in notes}
                self._inherited = set(self._notes)
        self._save()

    def note(self, marker: Beacon, its: Membership, ranks: tuple[int, ...]) -> None:
        """Its process is about to work in this generation of a launch."""
        with contextlib.suppress(OSError):
            self._folder.mkdir(0o700, exist_ok=True)
            if self._has_folder():
                marker.publish(self._folder)
        if marker.name:
            self._drop(key := (marker.name, its.group))
            self._notes[key] = Note(marker.name, msgspec.structs.replace(its, members=()), ranks)
            if len(self._notes) > MAX_NOTES:
                self._drop(next(iter(self._notes)))
            self._save()

    def look(self, kept_s: float = KEPT_S) -> list[Note]:
        """Those of an earlier agent's processes that have ended since the last look."""
        now_s, ended = time.monotonic(), set[str]()
        with contextlib.suppress(OSError):
            if self._has_folder():
                os.utime(self._folder)
                files = (it for it in self._folder.iterdir() if it.name not in self._ended_s)
                ended = {file.name for file in files if has_ended(file)}
        self._ended_s |= dict.fromkeys(ended, now_s)
        if old := {name for name, at_s in self._ended_s.items() if now_s >= at_s + kept_s}:
            self._forget(old)
        return [it for key, it in self._notes.items() if key in self._inherited and key[0] in ended]

    def close(self) -> None:
        """An agent that stops in order hands its clients over in another way.

        The markers of living processes stay, since no later agent could name them again.
        """
        self._notes = {}
        self._save()
        self.look(kept_s=0)
        self._boot = ""
        with contextlib.suppress(OSError):
            self._folder.rmdir()

    def _has_folder(self) -> bool:
        return bool(self._boot) and _is_own(self._folder)

    def _forget(self, markers: set[str]) -> None:
        for key in [key for key in self._notes if key[0] in markers]:
            self._drop(key)
        for name in markers:
            del self._ended_s[name]
            with contextlib.suppress(OSError):
                (self._folder / name).unlink()
        self._save()

    def _drop(self, key: tuple[str, str]) -> None:
        self._notes.pop(key, None)
        self._inherited.discard(key)

    def _save(self) -> None:
        """The old file goes first, since an outdated note would be a false one."""
        with contextlib.suppress(OSError):
            if self._has_folder():
                self._file.unlink(missing_ok=True)
                if notes := list(self._notes.values()):
                    self._file.write_bytes(msgspec.msgpack.encode((self._boot, notes)))
