"""Puts a backup on one stopped controller's disk, as a copy that is pending (see `lineage`)."""

from __future__ import annotations

import asyncio
import contextlib
import fcntl
import shutil
import socket
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from timeweave.control.storage.blobs import stored_names
from timeweave.control.storage.disk import FILES_FOLDER, STORE_FILE, exclusive
from timeweave.control.storage.lineage import (
    LINEAGE_KEY,
    PENDING_KEY,
    RESTORED_KEY,
    Position,
    Restoration,
)
from timeweave.control.storage.opening import check_is_own
from timeweave.control.storage.sealed_file import (
    ClosedMark,
    Contents,
    DamagedStore,
    HighWater,
    SealedFile,
)
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.storage.store import FORMAT_KEY, Entry, why_unreadable
from timeweave.errors import InputError
from timeweave.model.schedule_file import version_of
from timeweave.remote.durable import make_folder, write_durably
from timeweave.remote.statedir import StateDir

CONNECT_S = 2.0


class Restored(msgspec.Struct):
    records: int
    files: int
    lost_files: list[str]  # that the backup lists, and has no sound copy of
    set_aside: list[str]  # the folders that now hold what the disk had


async def restore_backup(
    backup: Path, state: StateDir, data: Path, adopt: bool = False
) -> Restored:
    """Call it while all controllers are stopped. It only reads `backup`, which may be `data`.

    Raises InputError, and changes nothing, if the backup cannot be used or a controller runs. The
    files are added first and the records replaced in one transaction, so an interruption leaves
    the disk with its old records or with the backup's.
    """
    cluster = state.identity
    contents = _read(backup)
    lineage = contents.entries.get(LINEAGE_KEY)
    position = Position.of(lineage.value if lineage else None, contents.head.revision)
    if not adopt:
        check_is_own(position, state, backup)
    await _check_all_stopped(state)
    with exclusive(data):
        names, before = stored_names(contents.entries.values()), set(data.glob("set-aside/*"))
        lost = [name for name in names if not _copy_file(name, backup, data)]
        with contextlib.closing(SqliteStore(data / STORE_FILE, has_peers=True)) as store:
            # After a crash, a lone controller knows of commits that its store must not fall below.
            revision = 1 + max(position.revision, store.latest, HighWater(data / STORE_FILE).read())
            held = store.describe()
            restoration = Restoration(
                time.time(), held.replaced if held.pending else held.position.token
            )
            marks = {
                LINEAGE_KEY: msgspec.msgpack.encode(position.continued(cluster, is_restore=True)),
                PENDING_KEY: contents.head.checksum.encode(),
                RESTORED_KEY: msgspec.msgpack.encode(restoration),
            }
            entries = contents.entries | {k: Entry(k, v, revision) for k, v in marks.items()}
            await store.copy(revision, list(entries.values()), None)
        set_aside = sorted(map(str, set(data.glob("set-aside/*")) - before))
    return Restored(len(contents.entries), len(names) - len(lost), lost, set_aside)


def _read(backup: Path) -> Contents:
    """From a copy, since SQLite writes beside a file that it reads."""
    if not (backup / STORE_FILE).is_file():
        raise InputError(
            f"{backup} has no {STORE_FILE}: a backup is a copy of a controller's --data"
        )
    if inner := min(backup.glob(f"*/{STORE_FILE}"), default=None):
        raise InputError(
            f"{backup} holds another backup, {inner.parent}, which is probably newer, since `cp` "
            "copies into a folder that exists. Restore that one, or move it out of the way"
        )
    with _unless_in_use(backup), tempfile.TemporaryDirectory() as scratch:
        for file in backup.glob(f"{STORE_FILE}*"):
            shutil.copyfile(file, Path(scratch, file.name))
        copy = Path(scratch, STORE_FILE)
        try:
            ClosedMark(copy).take()
            with contextlib.closing(SealedFile(copy)) as store:
                contents = store.read()
            if contents.head.revision < HighWater(copy).read():
                raise DamagedStore(f"the controller's store {copy} has lost its latest commits")
        except DamagedStore as error:
            cause = str(error).replace(scratch, str(backup))
            raise InputError(f"{cause}. Use another backup") from error
    if not contents.head.revision:
        raise InputError(f"the store in {backup} is empty")
    stamp = contents.entries.get(FORMAT_KEY)
    if refusal := why_unreadable(stamp.value if stamp else None):
        raise InputError(refusal)
    return contents


@contextlib.contextmanager
def _unless_in_use(backup: Path) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        try:
            fcntl.flock(
                stack.enter_context((backup / "lock").open()), fcntl.LOCK_SH | fcntl.LOCK_NB
            )
        except BlockingIOError:
            raise InputError(f"a running controller is using {backup}: stop it first") from None
        except OSError:  # the copy has left that file out, or its file system has no locks
            pass
        yield


async def _check_all_stopped(state: StateDir) -> None:
    """One that is out of reach may still run. The restored controller will not join it."""

    def listens(index: int) -> bool:
        with contextlib.suppress(OSError):
            if state.has_private_network:
                with socket.socket(socket.AF_UNIX) as probe, state.controller_socket(index) as name:
                    probe.settimeout(CONNECT_S)
                    probe.connect(name)
            else:
                socket.create_connection(state.address_of(index), CONNECT_S).close()
            return True
        return False

    indices = range(len(state.controllers))
    answers = await asyncio.gather(*(asyncio.to_thread(listens, index) for index in indices))
    if running := [index for index, answer in enumerate(answers) if answer]:
        raise InputError(f"controllers {running} are running: stop them all before a restore")


def _copy_file(name: str, backup: Path, data: Path) -> bool:
    """Returns whether `data` now has a sound copy."""
    for folder in data, backup:
        try:
            content = (folder / FILES_FOLDER / name).read_bytes()
        except PermissionError:
            raise
        except OSError:
            continue
        if version_of(content) == name:
            if folder is not data:
                make_folder(data / FILES_FOLDER)
                write_durably(data / FILES_FOLDER / name, content)
            return True
    return False
