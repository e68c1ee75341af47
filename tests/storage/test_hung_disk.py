"""A lone controller says that its disk hangs, and goes on once it is mended."""

import asyncio
import threading
from contextlib import closing

import pytest

from timeweave.control.storage import disk
from timeweave.control.storage.sealed_file import SealedFile
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.errors import Unavailable


def test_a_lone_store_is_not_ready_while_a_write_hangs(tmp_path, monkeypatch):
    async def run():
        with pytest.raises(Unavailable, match=disk.HUNG):
            await store.commit({"key": b"1"})
        status = await store.status()
        assert (status.ready, status.detail) == (False, disk.HUNG)
        monkeypatch.undo()
        mended.set()
        while not (await store.status()).ready:
            await asyncio.sleep(0.01)
        assert await store.commit({"key": b"2"})

    mended, write = threading.Event(), SealedFile.write
    with closing(SqliteStore(tmp_path / "store.sqlite")) as store:
        monkeypatch.setattr(disk, "STALL_S", 0.1)
        monkeypatch.setattr(SealedFile, "write", lambda *it: (mended.wait(20), write(*it)))
        asyncio.run(run())
