"""Lets the next agent say in which generation this host's ranks ended, if they die with this one.

After a restart of the controllers, a rank that is missing may have gone on elsewhere, unless its
agent says that it ended in the generation on record. So an agent notes each process's generation
before the process can work in it.

A disk can be rolled back, and another machine can take a host's name. The notes are therefore kept
in the machine's memory, and count only for the same boot and the same numbering of processes. A
missing note claims nothing, so any trouble with them costs only what they would have gained.
"""

from __future__ import annotations

import contextlib
import os
import time
from pathlib import Path

import msgspec

from timeweave.model.membership import Membership
from timeweave.remote.boot import BOOT_ID

MEMORY, PREFIX = Path("/dev/shm"), "timeweave-notes-"
MAX_NOTES = 256
KEPT_S = 60.0  # after its process has ended, in case this agent dies before it has told anybody
STALE_S = 3600.0  # after which another agent removes a file that nobody keeps fresh


class Note(msgspec.Struct, array_like=True):
    pid: int
    membership: Membership  # without its members
    ranks: tuple[int, ...]


def has_ended(pid: int) -> bool:
    try:
        os.kill(pid, 0)
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    return False


def _sweep() -> None:
    """Remove what agents have left that never had a successor."""
    for file in MEMORY.glob(PREFIX + "*"):
        with contextlib.suppress(OSError):
            its = file.lstat()
            if its.st_uid == os.getuid() and time.time() > its.st_mtime + STALE_S:
                file.unlink()


class CrashNotes:
    def __init__(self, name: str) -> None:
        """No other cluster or host has that `name`."""
        self._file = MEMORY / (PREFIX + name)
        self._notes: dict[tuple[int, str], Note] = {}  # by process and launch, oldest first
        self._inherited: set[tuple[int, str]] = set()  # whose end only these notes can tell
        self._ended_s: dict[tuple[int, str], float] = {}
        self._machine = ""  # empty if notes cannot be kept

    def inherit(self) -> None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._machine = BOOT_ID.read_text() + os.readlink("/proc/self/ns/pid")
            # Any user may put a file, a link or a pipe there.
            with open(os.open(self._file, os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file:
                data = file.read() if os.fstat(file.fileno()).st_uid == os.getuid() else b""
            machine, notes = msgspec.msgpack.decode(data, type=tuple[str, list[Note]])
            if machine == self._machine:
                self._notes = {(it.pid, it.membership.group): it for it in notes}
                self._inherited = set(self._notes)
        self._save()
        _sweep()

    def note(self, pid: int, its: Membership, ranks: tuple[int, ...]) -> None:
        """The process is about to work in this generation of a launch. `pid` is 0 if unknown."""
        self._drop(key := (pid, its.group))
        if pid:
            self._notes[key] = Note(pid, msgspec.structs.replace(its, members=()), ranks)
            if len(self._notes) > MAX_NOTES:
                self._drop(next(iter(self._notes)))
            self._save()

    def look(self) -> list[Note]:
        """Those of an earlier agent's processes that have ended since the last look."""
        now_s, count = time.monotonic(), len(self._notes)
        ended = [key for key in self._notes if key not in self._ended_s and has_ended(key[0])]
        self._ended_s |= dict.fromkeys(ended, now_s)
        for key in [key for key, at_s in self._ended_s.items() if now_s > at_s + KEPT_S]:
            self._drop(key)
        if len(self._notes) < count:
            self._save()
        elif self._notes and self._machine:
            with contextlib.suppress(OSError):
                os.utime(self._file, follow_symlinks=False)
        return [self._notes[key] for key in ended if key in self._inherited]

    def close(self) -> None:
        """An agent that stops in order hands its clients over in another way."""
        self._notes = {}
        self._save()
        self._machine = ""

    def _drop(self, key: tuple[int, str]) -> None:
        self._notes.pop(key, None)
        self._ended_s.pop(key, None)
        self._inherited.discard(key)

    def _save(self) -> None:
        """The old file goes first, since an outdated note would be a false one."""
        if self._machine:
            with contextlib.suppress(OSError):
                self._file.unlink(missing_ok=True)
                if notes := list(self._notes.values()):
                    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
                    with open(os.open(self._file, flags, 0o600), "wb") as file:
                        file.write(msgspec.msgpack.encode((self._machine, notes)))
