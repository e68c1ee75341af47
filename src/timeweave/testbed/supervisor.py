"""The process that owns a testbed and answers requests about it.

It has one thread, because it forks and switches namespaces. Its standard input is a socket to its
creator: the settings come in, the outcome of the build goes out, and if the creator goes away
without having sent a second line, so does the testbed.
"""

from __future__ import annotations

import fcntl
import os
import selectors
import signal
import socket
import sys
import time
import traceback
from contextlib import suppress
from pathlib import Path

from timeweave.errors import InputError, TimeweaveError
from timeweave.machine import allow_many_files
from timeweave.testbed import linux, messages, nodes
from timeweave.testbed.cluster import Cluster
from timeweave.testbed.messages import Channel, Gone

TEND_INTERVAL_S = 0.2
SEND_TIMEOUT_S = 5.0


class Supervisor:
    def __init__(self, cluster: Cluster, creator: Channel) -> None:
        self._cluster, self._creator = cluster, creator
        self._launches: dict[Channel, dict[int, str]] = {}  # with the host of each rank's pid
        self._selector = selectors.DefaultSelector()
        self._running = True
        cluster.on_restart = self._announce

    def serve(self, listener: socket.socket) -> None:
        self._selector.register(listener, selectors.EVENT_READ)
        self._selector.register(self._creator.connection, selectors.EVENT_READ, self._creator)
        # Without its socket, nobody could ever stop the testbed.
        while self._running and (self._cluster.folder / messages.SOCKET).exists():
            wait_s = min(self._cluster.tend() - time.monotonic(), TEND_INTERVAL_S)
            for key, _ in self._selector.select(wait_s):
                if key.data is None:
                    connection = listener.accept()[0]
                    connection.settimeout(SEND_TIMEOUT_S)
                    self._selector.register(connection, selectors.EVENT_READ, Channel(connection))
                elif key.data is self._creator:
                    self._running &= self._creator.connection.recv(1) != b""
                    self._selector.unregister(key.fileobj)
                else:
                    self._attend(key.data)

    def _attend(self, channel: Channel) -> None:
        try:
            channel.fill()
            while channel.has_line:
                try:
                    request = channel.read(messages.Request)
                    result = self._handle(channel, request)
                except Exception as error:
                    traceback.print_exc()
                    channel.answer(error)
                else:
                    if not isinstance(request, messages.Rank | messages.Down):
                        channel.answer(result)
        except Gone:
            self._selector.unregister(channel.connection)
            channel.connection.close()
            for pid, host in self._launches.pop(channel, {}).items():
                self._cluster.nodes[host].ranks.discard(pid)
                linux.signal_group(pid, signal.SIGKILL)

    def _handle(self, channel: Channel, request: messages.Request) -> object:
        cluster = self._cluster
        match request:
            case messages.Describe():
                return cluster.describe()
            case messages.Count():
                return cluster.count()
            case messages.Inject(faults):
                return cluster.inject(faults)
            case messages.Rewire(topology):
                return cluster.rewire(topology)
            case messages.OpenLaunch():
                self._launches[channel] = {}
                return cluster.placement()
            case messages.Undo(numbers):
                cluster.undo(numbers)
            case messages.StartAgents():
                cluster.start_agents()
            case messages.CopyDisks():
                cluster.copy_disks()
            case messages.WeighEcmp(weighted):
                cluster.weigh_ecmp(weighted)
            case messages.Down():
                self._running = False
            case messages.Rank(host, pid, running=True):
                node = cluster.nodes[host]
                self._launches[channel][pid] = host
                node.ranks.add(pid)
                if node.state != "running":
                    linux.signal_group(pid, nodes.SIGNALS[node.state])
            case messages.Rank(host, pid):
                del self._launches[channel][pid]
                cluster.nodes[host].ranks.discard(pid)
        return None

    def _announce(self, host: str) -> None:
        for channel in self._launches:
            with suppress(Gone):
                channel.answer(host)


def main(folder: Path, environment: dict[str, str]) -> None:
    creator = Channel(socket.socket(fileno=os.dup(0)))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: sys.exit(1))
    allow_many_files()
    cluster = Cluster(folder, creator.read(messages.Settings), environment)
    supervisor = Supervisor(cluster, creator)
    try:
        listener = _claim(folder)
        cluster.build()
        creator.answer(None)
        supervisor.serve(listener)
    except (TimeweaveError, OSError) as error:
        with suppress(Gone):
            creator.answer(error)
        raise
    finally:
        cluster.stop()


def _claim(folder: Path) -> socket.socket:
    """Become the folder's only supervisor, until this process ends, and clear its old logs."""
    try:
        fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise InputError(f"a testbed is already running in {folder}") from None
    log = messages.log_file(folder, messages.SUPERVISOR)
    log.parent.mkdir(exist_ok=True)
    for old in (*log.parent.glob("agent-*.log"), *log.parent.glob("controller-*.log")):
        old.unlink()
    with log.open("w") as output:
        for standard in (1, 2):
            os.dup2(output.fileno(), standard)
    listener = socket.socket(socket.AF_UNIX)
    with messages.socket_name(folder) as name:
        Path(name).unlink(missing_ok=True)
        listener.bind(name)
        os.chmod(name, 0o600)
    listener.listen(socket.SOMAXCONN)
    return listener
