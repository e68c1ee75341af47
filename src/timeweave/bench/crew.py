"""The conductor's connections to one run's rank programs, and what they have reported."""

from __future__ import annotations

import contextlib
import selectors
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec

from timeweave.bench import messages
from timeweave.bench.messages import Checked, Failed, Ready, Timed, Waiting
from timeweave.testbed.messages import socket_name

WAKE_S = 0.05


class Crew:
    def __init__(self, folder: Path) -> None:
        self.waiting: dict[str, Waiting] = {}  # the hosts that are in a turn
        self.failed: dict[str, Failed] = {}  # each host's first, until they are cleared
        self.ready: dict[int, set[str]] = defaultdict(set)  # these three by serial
        self.timed: dict[int, dict[str, Timed]] = defaultdict(dict)
        self.checked: dict[int, dict[str, Checked]] = defaultdict(dict)
        self.connected: dict[str, socket.socket] = {}
        self._decoder: msgspec.msgpack.Decoder[messages.Report]
        self._decoder = msgspec.msgpack.Decoder(messages.Report)
        self._inbox = memoryview(bytearray(messages.MAX_MESSAGE_BYTES))
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with socket_name(folder) as name:
            self._listener.bind(name)
        self._listener.listen(4096)
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._listener, selectors.EVENT_READ)

    def tell(self, hosts: Iterable[str], order: messages.Order) -> None:
        packet = msgspec.msgpack.encode(order)
        for host in hosts:
            with contextlib.suppress(KeyError, ConnectionError):
                self.connected[host].send(packet)

    def end_turn(self, hosts: Iterable[str]) -> None:
        self.tell([host for host in hosts if self.waiting.pop(host, None)], messages.Commit())

    def wait(self, done: Callable[[], object], timeout_s: float) -> bool:
        """Take in reports until `done()`. Returns False if the time runs out first."""
        deadline = time.monotonic() + timeout_s
        self._take_reports(0)
        while not done():
            if time.monotonic() > deadline:
                return False
            self._take_reports(WAKE_S)
        return True

    def close(self) -> None:
        for key in list((self._selector.get_map() or {}).values()):
            assert isinstance(key.fileobj, socket.socket)
            key.fileobj.close()
        self._selector.close()

    def _take_reports(self, timeout_s: float) -> None:
        for key, _ in self._selector.select(timeout_s):
            connection, host = key.fileobj, key.data
            assert isinstance(connection, socket.socket)
            if connection is self._listener:
                self._selector.register(connection.accept()[0], selectors.EVENT_READ)
                continue
            try:
                length = connection.recv_into(self._inbox)
            except ConnectionResetError:  # what it sent before it died is still to come
                continue
            if length:
                self._file(connection, host, self._decoder.decode(self._inbox[:length]))
                continue
            self._selector.unregister(connection)
            connection.close()
            if self.connected.get(host) is connection:
                del self.connected[host]
                self.waiting.pop(host, None)

    def _file(self, connection: socket.socket, host: str, report: messages.Report) -> None:
        if isinstance(report, Ready):
            self.ready[report.serial].add(host)
        elif isinstance(report, Timed):
            self.timed[report.serial][host] = report
        elif isinstance(report, Checked):
            self.checked[report.serial][host] = report
        elif isinstance(report, Failed):
            self.failed.setdefault(host, report)
        elif isinstance(report, Waiting):
            self.waiting[host] = report
        else:
            self.connected[report.host] = connection
            self.waiting.pop(report.host, None)
            self._selector.modify(connection, selectors.EVENT_READ, report.host)
