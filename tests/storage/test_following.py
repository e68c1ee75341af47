"""A mirror is always a state that etcd has had, with its files, whatever etcd's watch does."""

import asyncio
import contextlib
import os
import random

import pytest

from timeweave.control.storage.blobs import blob_key
from timeweave.control.storage.files import Fetcher, LocalDisk
from timeweave.control.storage.replicated import generation
from timeweave.control.storage.replicated.commits import MANIFEST_KEY, with_manifest
from timeweave.control.storage.replicated.etcd_client import Event, Header, Pair, Reply
from timeweave.control.storage.replicated.neighbours import Neighbours
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.control.waking import Signal
from timeweave.errors import Unavailable
from timeweave.model.schedule_file import version_of


class UnfaithfulEtcd:
    def __init__(self, mangle):
        self.states, self._events, self._mangle = [{}], [[]], mangle

    def make(self, changes):
        state, events = dict(self.states[-1]), []
        for key, value in with_manifest(changes).items():
            pair = Pair(b"k" + key.encode(), value or b"", len(self.states))
            if value is not None:
                state[key] = pair
                events.append(Event(pair))
            elif state.pop(key, None):
                events.append(Event(pair, "DELETE"))
        self.states.append(state)
        self._events.append(events)

    async def revision(self, timeout_s):
        return len(self.states) - 1

    async def everything(self):
        return Reply(Header(len(self.states) - 1), list(self.states[-1].values()))

    async def watch(self, revision):
        while True:
            await asyncio.sleep(0.001)
            events = [event for commit in self._events[revision:] for event in commit]
            revision = len(self._events)
            if events := self._mangle(events):
                yield events


MANGLES = {
    "skips commits": lambda events: [e for e in events if e.kv.mod_revision % 7],
    "drops deletions": lambda events: [e for e in events if e.type == "PUT"],
    "drops a put": lambda events: [e for e in events if e.kv.name != "3"],
    "drops a manifest": lambda events: events[:-1],
    "repeats": lambda events: events + events[:2],
    "falls silent": lambda events: [e for e in events if e.kv.mod_revision < 50],
}


@pytest.mark.parametrize("fault", MANGLES)
def test_a_follower_skips_nothing(fault, tmp_path, monkeypatch):
    monkeypatch.setattr(generation, "SILENT_WATCH_S", 0.02)

    async def run():
        rng, etcd = random.Random(0), UnfaithfulEtcd(MANGLES[fault])
        mirror, peer = SqliteStore(":memory:"), LocalDisk(tmp_path / "peer")
        fetcher = Fetcher(LocalDisk(tmp_path / "own"), [peer])
        follower = generation.Generation(0, etcd, mirror, Neighbours([], 0, Signal()), fetcher)

        async def check():
            held = {entry.key: entry.value for entry in await mirror.scan("")}
            if (state := etcd.states[mirror.latest]) and revision == mirror.latest:
                assert held == {k: pair.value for k, pair in state.items() if k != MANIFEST_KEY}
            listed = (key.removeprefix("blobs/") for key in held if key.startswith("blobs/"))
            assert all((tmp_path / "own" / name).exists() for name in listed)

        following = asyncio.create_task(follower.follow())
        async with asyncio.timeout(60):
            for number in range(60):
                changes = {str(rng.randrange(6)): rng.choice([None, b"%d" % number]) for _ in "abc"}
                if number % 10 == 0:
                    await peer.write(version_of(b"%d" % number), b"%d" % number)
                    changes[blob_key(version_of(b"%d" % number))] = b"stored"
                etcd.make(changes)
                await asyncio.sleep(rng.choice([0, 0.004]))
                revision = mirror.latest
                await check()
            while (revision := mirror.latest) < 60:
                await follower.probe()
                await asyncio.sleep(0.01)
        await check()
        following.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await following

    asyncio.run(run())


def test_nobody_waits_for_a_file_on_a_disk_that_hangs(tmp_path, monkeypatch):
    async def run():
        try:
            with pytest.raises(Unavailable, match="does not answer"):
                await LocalDisk(tmp_path).read(name)
        finally:
            (tmp_path / name).write_bytes(b"")

    monkeypatch.setattr("timeweave.control.storage.disk.STALL_S", 0.5)
    os.mkfifo(tmp_path / (name := version_of(b"schedule")))
    asyncio.run(run())
