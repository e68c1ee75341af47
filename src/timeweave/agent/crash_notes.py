"""Lets the next agent say in which generation this host's ranks ended, if they die with this one.

After a restart of the controllers, a rank that is missing may have gone on elsewhere, unless its
agent says that it ended in the generation on record. So an agent notes each process's generation
before the process can work in it, and publishes the beacon that will show the process's end.

A disk can be rolled back, and another machine can take a host's name. The notes are therefore kept
in the machine's memory, and count only in the same boot. A missing note or beacon claims nothing,
so any trouble with them costs only what they would have gained.
"""

from __future__ import annotations

import contextlib
import os
import time
from pathlib import Path

import msgspec

from timeweave.agent.beacon import Beacon, Watch
from timeweave.model.membership import Membership
from timeweave.remote.boot import BOOT_ID

MEMORY, PREFIX = Path("/dev/shm"), "timeweave-notes-"
MAX_NOTES = 256
KEPT_S = 60.0  # after its process has ended, in case this agent dies before it has told anybody
STALE_S = 3600.0  # after which another agent removes a file that nobody keeps fresh


class Note(msgspec.Struct, array_like=True):
    beacon: str
    membership: Membership  # without its members
    ranks: tuple[int, ...]


def has_ended(beacon: Path) -> bool:
    try:
        if beacon.is_socket():
            Watch(beacon.parent, beacon.name)
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


def _sweep() -> None:
    """Remove what agents have left that never had a successor."""
    for file in MEMORY.glob(PREFIX + "*"):
        with contextlib.suppress(OSError):
            its = file.lstat()
            if its.st_uid == os.getuid() and time.time() > its.st_mtime + STALE_S:
                file.unlink()


class CrashNotes:
    def __init__(self, beacons: Path) -> None:
        """No other cluster or host has a folder with the name of `beacons`."""
        self._beacons, self._file = beacons, MEMORY / (PREFIX + beacons.name)
        self._notes: dict[tuple[str, str], Note] = {}  # by beacon and launch, oldest first
        self._inherited: set[tuple[str, str]] = set()  # whose end only these notes can tell
        self._ended_s: dict[str, float] = {}  # by beacon
        self._boot = ""  # empty while it keeps no notes

    def inherit(self) -> None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._boot = BOOT_ID.read_text()
            # Any user may put a file, a link or a pipe there.
            with open(os.open(self._file, os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file:
                data = file.read() if os.fstat(file.fileno()).st_uid == os.getuid() else b""
            boot, notes = msgspec.msgpack.decode(data, type=tuple[str, list[Note]])
            if boot == self._boot:
                self._notes = {(it.beacon, it.membership.group): it for it in notes}
                self._inherited = set(self._notes)
        self._save()
        _sweep()

    def note(self, beacon: Beacon, its: Membership, ranks: tuple[int, ...]) -> None:
        """Its process is about to work in this generation of a launch."""
        with contextlib.suppress(OSError):
            self._beacons.mkdir(parents=True, exist_ok=True)
            beacon.publish(self._beacons)
        if beacon.name:
            self._drop(key := (beacon.name, its.group))
            self._notes[key] = Note(beacon.name, msgspec.structs.replace(its, members=()), ranks)
            if len(self._notes) > MAX_NOTES:
                self._drop(next(iter(self._notes)))
            self._save()

    def look(self) -> list[Note]:
        """Those of an earlier agent's processes that have ended since the last look."""
        now_s, ended = time.monotonic(), set[str]()
        with contextlib.suppress(OSError):
            files = (it for it in self._beacons.iterdir() if it.name not in self._ended_s)
            ended = {file.name for file in files if has_ended(file)}
        self._ended_s |= dict.fromkeys(ended, now_s)
        if old := {name for name, at_s in self._ended_s.items() if now_s > at_s + KEPT_S}:
            self._forget(old)
        with contextlib.suppress(OSError):
            os.utime(self._file, follow_symlinks=False)
        return [it for key, it in self._notes.items() if key in self._inherited and key[0] in ended]

    def close(self) -> None:
        """An agent that stops in order hands its clients over in another way."""
        self._notes = {}
        self._save()
        self._boot = ""

    def _forget(self, beacons: set[str]) -> None:
        for key in [key for key in self._notes if key[0] in beacons]:
            self._drop(key)
        for name in beacons:
            del self._ended_s[name]
            with contextlib.suppress(OSError):
                (self._beacons / name).unlink()
        self._save()

    def _drop(self, key: tuple[str, str]) -> None:
        self._notes.pop(key, None)
        self._inherited.discard(key)

    def _save(self) -> None:
        """The old file goes first, since an outdated note would be a false one."""
        if self._boot:
            with contextlib.suppress(OSError):
                self._file.unlink(missing_ok=True)
                if notes := list(self._notes.values()):
                    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
                    with open(os.open(self._file, flags, 0o600), "wb") as file:
                        file.write(msgspec.msgpack.encode((self._boot, notes)))
