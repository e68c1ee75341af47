"""One etcd member, as a child process whose files are thrown away when it ends."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import re
import shutil
import subprocess
import sys
from collections import deque
from collections.abc import AsyncIterator
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from timeweave.control.storage.disk import Watchdog
from timeweave.control.storage.replicated.credentials import Credentials
from timeweave.control.storage.replicated.etcd_client import EtcdClient
from timeweave.control.storage.store import MAX_COMMIT_BYTES, MAX_COMMIT_KEYS
from timeweave.errors import InputError, Unavailable
from timeweave.machine import die_with_parent
from timeweave.remote.durable import sync_folder

log = logging.getLogger(__name__)

_SOCKET = "client:0"  # etcd wants a Unix socket's name to look like host:port
_ROOM_BYTES = 160 << 20  # to start with: etcd reserves two log files of 64 MB, and later more
_RECORDS_BYTES = 8 << 20  # for the mirror to grow, once files are refused


@dataclass(frozen=True)
class EtcdProgram:
    path: str
    version: tuple[int, int]


def find_etcd() -> EtcdProgram:
    """TIMEWEAVE_ETCD, else etcd on PATH, beside Python, or in the checkout's .tools folder."""
    checkout = Path(__file__).parents[5]
    folders = [*os.get_exec_path(), str(Path(sys.executable).parent), str(checkout / ".tools")]
    name = os.environ.get("TIMEWEAVE_ETCD", "etcd")
    path = shutil.which(name, path=os.pathsep.join(folders))
    if path is None:
        raise InputError(
            f"several controllers need etcd, and {name!r} was not found: install Debian's "
            "etcd-server or conda-forge's etcd, or set TIMEWEAVE_ETCD to the program"
        )
    printed = subprocess.run([path, "--version"], capture_output=True, text=True, env={}).stdout
    found = re.match(r"etcd Version: (\d+)\.(\d+)\.(\d+)", printed)
    version = tuple(map(int, found.groups())) if found else ()
    if version < (3, 4, 16):
        raise InputError(f"{path} is not etcd 3.4.16 or later")
    return EtcdProgram(os.path.abspath(path), (version[0], version[1]))


@dataclass(frozen=True)
class EtcdSetup:
    program: EtcdProgram
    folder: Path
    listen_url: str
    credentials: Credentials
    watchdog: Watchdog
    # Work on the folder keeps its order, and a disk that hangs does not silence the controller.
    thread: Executor = field(default_factory=partial(ThreadPoolExecutor, 1, "etcd"))

    async def make_room(self) -> None:
        """Empty the folder. A member with no room would join, fail and join again."""
        await self.watchdog.run(self._make_room, self.thread)

    async def try_disk(self) -> None:
        """The watchdog does not see etcd's own writes."""
        with contextlib.suppress(OSError, Unavailable):
            await self.watchdog.run(self._touch, self.thread)

    async def bury(self, process: subprocess.Popen[bytes]) -> None:
        """A killed member does nothing more, even while a hung disk holds up its end."""
        process.kill()
        buried = self.thread.submit(self._bury, process)
        with contextlib.suppress(Unavailable):
            await self.watchdog.run(buried.result, self.thread)

    def _make_room(self) -> None:
        with self.watchdog.timing():
            shutil.rmtree(self.folder, ignore_errors=True)
            if shutil.disk_usage(self.folder.parent).free < _ROOM_BYTES:
                raise Unavailable(
                    f"the disk of {self.folder.parent} is full: "
                    f"a controller needs {_ROOM_BYTES >> 20} MiB free"
                )
            self.folder.mkdir(0o700)  # all that guards the client socket

    def _touch(self) -> None:
        with self.watchdog.timing():
            os.utime(self.folder)
            sync_folder(self.folder)

    def _bury(self, process: subprocess.Popen[bytes]) -> None:
        with self.watchdog.timing():
            process.wait()
            shutil.rmtree(self.folder, ignore_errors=True)

    def arguments(self, url: str, members: list[str]) -> list[str]:
        names = {member: f"member{number}" for number, member in enumerate(members)}
        experimental = "experimental-" if self.program.version < (3, 6) else ""
        flags = {
            "name": names[url],
            "data-dir": "data",
            "initial-cluster": ",".join(f"{name}={member}" for member, name in names.items()),
            "initial-cluster-state": "new" if members == [url] else "existing",
            "initial-advertise-peer-urls": url,
            "listen-peer-urls": self.listen_url,
            "listen-client-urls": f"unix://{_SOCKET}",
            "advertise-client-urls": f"unix://{_SOCKET}",
            "peer-trusted-ca-file": self.credentials.ca_file,
            "peer-cert-file": self.credentials.cert_file,
            "peer-key-file": self.credentials.key_file,
            "peer-client-cert-auth": "true",
            # A machine with several ports may call from an address that its certificate lacks.
            f"{experimental}peer-skip-client-san-verification": "true",
            "unsafe-no-fsync": "true",  # these files are never read again; the mirrors fsync
            "strict-reconfig-check": "false",  # it would bar a rejoin while another member is down
            "pre-vote": "true",  # a member that was cut off does not unseat the leader
            "max-txn-ops": 2 * MAX_COMMIT_KEYS,
            "max-request-bytes": 4 * MAX_COMMIT_BYTES,
            "snapshot-count": 250,  # only log files from before a snapshot are deleted
            "max-wals": 1,
            "quota-backend-bytes": -1,  # past a quota, etcd refuses writes until it is told not to
            "logger": "zap",
            "log-level": "warn",
        }
        return [self.program.path, *(f"--{flag}={value}" for flag, value in flags.items())]


def room_to_keep(folder: Path) -> int:
    """The free bytes that the next member will need, beyond those that this one gives back."""
    held_bytes = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError):  # etcd deletes files as it goes
                held_bytes += os.stat(Path(parent, name)).st_blocks * 512
    return max(_ROOM_BYTES - held_bytes, 0) + _RECORDS_BYTES


@contextlib.asynccontextmanager
async def run_etcd(
    setup: EtcdSetup, url: str, members: list[str]
) -> AsyncIterator[tuple[EtcdClient, asyncio.Task[None]]]:
    """Found a cluster, or join one that lists `members`. The task raises when the process ends."""
    await setup.make_room()
    async with contextlib.AsyncExitStack() as stack:
        folder = os.open(setup.folder, os.O_PATH)  # names the socket within 108 bytes at any depth
        stack.callback(os.close, folder)
        process = subprocess.Popen(
            setup.arguments(url, members),
            cwd=setup.folder,
            env={"GOMAXPROCS": "2"},  # and none of the caller's ETCD_ or proxy settings
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            pass_fds=setup.credentials.descriptors,
            preexec_fn=partial(die_with_parent, os.getpid()),
        )
        stack.push_async_callback(setup.bury, process)
        output = asyncio.StreamReader(limit=1 << 24)
        pipe, _ = await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(output), process.stderr
        )
        stack.callback(pipe.close)
        ended = asyncio.create_task(_raise_at_end(output))
        stack.callback(lambda: ended.cancel() or ended.cancelled() or ended.exception())
        client = EtcdClient(f"/proc/self/fd/{folder}/{_SOCKET}")
        stack.push_async_callback(client.close)
        yield client, ended


async def _raise_at_end(output: asyncio.StreamReader) -> None:
    last_words: deque[str] = deque(maxlen=1)
    async for line in output:
        text = line.decode(errors="replace").strip()
        log.debug("etcd", extra={"line": text})
        if text.startswith(("{", "panic")) or not last_words:
            last_words.append(text[:400])
    raise Unavailable(f"etcd stopped: {''.join(last_words)}")
