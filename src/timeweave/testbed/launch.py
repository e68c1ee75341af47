"""Runs a command once for each rank, inside the ranks' hosts.

Ranks are children of the caller, so they have its files, limits and view of pids. Each leads a
process group, and is killed if the caller or the testbed goes away. They get a credential of
their own, and not the folder with the secret.
"""

from __future__ import annotations

import hashlib
import os
import secrets
import select
import shutil
import signal
import subprocess
import threading
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from types import TracebackType
from typing import IO, Any

from timeweave.errors import InputError
from timeweave.machine import allow_many_files, process_descriptor
from timeweave.model.topology import BYTES_PER_S_PER_GBPS, Host
from timeweave.remote.statedir import StateDir
from timeweave.testbed import linux, messages
from timeweave.testbed.messages import Description, Gone, Placement
from timeweave.testbed.wires import PLAIN_INTERFACE

Output = int | IO[Any] | None


@dataclass(frozen=True)
class Process:
    host: str
    ranks: range
    environment: dict[str, str]


def lay_out(
    hosts: Sequence[Host], per_host: bool, bed: Description, placement: Placement
) -> list[Process]:
    """The processes of a launch, with the variables that tell each one its place."""
    size, settings = sum(host.ranks for host in hosts), bed.settings
    shared = {
        "TIMEWEAVE_LAUNCH": secrets.token_hex(8),
        "TIMEWEAVE_LAUNCH_ID": secrets.token_hex(8),  # which a restarted rank then shows
        "TIMEWEAVE_SIZE": size,
        "TIMEWEAVE_ADDRESSES": ",".join(bed.addresses[host.name] for host in hosts),
        "WORLD_SIZE": len(hosts) if per_host else size,
        "MASTER_ADDR": placement.sites[hosts[0].name].management_address,
        "MASTER_PORT": placement.free_port,
        "GLOO_SOCKET_IFNAME": PLAIN_INTERFACE if settings.shaped else "lo",
        # No name server can be reached, and PyTorch would wait for one at every reverse lookup.
        **({"RES_OPTIONS": "attempts:0"} if settings.shaped else {}),
    }
    processes: list[Process] = []
    first = 0
    for host in hosts:
        held = host.ranks if per_host else 1
        for local, start in enumerate(range(first, first + host.ranks, held)):
            ranks = range(start, start + held)
            own = {
                "TIMEWEAVE_HOST": host.name,
                "TIMEWEAVE_RANKS": ",".join(map(str, ranks)),
                "TIMEWEAVE_ADDRESS": bed.addresses[host.name],
                "RANK": len(processes),
                "LOCAL_RANK": local,
                "LOCAL_WORLD_SIZE": host.ranks // held,
            }
            if settings.shaped:
                rate_bytes_per_s = host.rank_gbps * BYTES_PER_S_PER_GBPS / settings.slowdown
                own["TIMEWEAVE_RANK_BYTES_PER_S"] = rate_bytes_per_s
            variables = {name: str(value) for name, value in (shared | own).items()}
            processes.append(Process(host.name, ranks, variables))
        first += host.ranks
    return processes


class Launch:
    """Leaving a `with` block kills the ranks that still run."""

    def __init__(
        self,
        folder: Path,
        bed: Description,
        command: Sequence[str],
        hosts: Sequence[Host],
        *,
        per_host: bool,
        rejoin: bool,
        environment: Mapping[str, str],
        stdout: Output,
        stderr: Output,
    ) -> None:
        if not command or not shutil.which(command[0], path=environment.get("PATH")):
            raise InputError(f"cannot run {' '.join(command[:1])!r}: no such program")
        allow_many_files()
        self._command, self._rejoin, self._environment = list(command), rejoin, dict(environment)
        self._stdout, self._stderr = stdout, stderr
        self._channel = messages.connect(folder)
        self._channel.send(messages.OpenLaunch())
        self._placement = self._channel.result(Placement)
        self.processes = lay_out(hosts, per_host, bed, self._placement)
        self._folder, self._is_served = folder, bool(bed.settings.controllers)
        self._running: dict[int, tuple[Process, subprocess.Popen[bytes]]] = {}  # by pidfd
        self._codes: dict[int, int] = {}
        self._lock = threading.RLock()
        self._poller = select.poll()
        self._stopping = False
        self._started: Future[None] = Future()
        self._done: Future[dict[int, int]] = Future()
        # The kernel kills a rank when the thread that started it ends, so one thread sees it out.
        threading.Thread(target=self._run, name="launch", daemon=True).start()
        try:
            self._started.result()
        except KeyboardInterrupt:
            self.interrupt(signal.SIGKILL)
            raise

    def __enter__(self) -> Launch:
        return self

    def __exit__(
        self, kind: type | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self.kill()

    def wait(self, timeout_s: float | None = None) -> dict[int, int]:
        """The last exit code of each process, by its first rank; -N if signal N ended it.

        Blocks until all have ended. Raises TimeoutError after `timeout_s`, leaving them running.
        """
        return self._done.result(timeout_s)

    def pids(self) -> dict[int, int]:
        """The processes that still run, by their first rank."""
        with self._lock:
            return {process.ranks[0]: child.pid for process, child in self._running.values()}

    def signal(self, number: int) -> None:
        with self._lock:
            for pid in self.pids().values():
                linux.signal_group(pid, number)

    def kill(self) -> None:
        """Blocks until every rank is gone."""
        self.interrupt(signal.SIGKILL)
        self._done.exception()

    def interrupt(self, number: int) -> None:
        """Signal the ranks, waking paused ones so that they hear it, and start no more."""
        with self._lock:
            self._stopping = True
            self.signal(number)
            self.signal(signal.SIGCONT)

    def _run(self) -> None:
        job = hashlib.sha256(os.fsencode(self._environment.get("TIMEWEAVE_JOB", ""))).hexdigest()
        launch = self.processes[0].environment["TIMEWEAVE_LAUNCH"]
        granted = self._folder / "launches" / launch
        with self._channel.connection:
            try:
                if self._is_served:
                    state = StateDir(self._folder)
                    token = state.new_token(f"job-{job[:12]}", granted, launch)
                    self._environment["TIMEWEAVE_DIR"] = str(
                        state.write_granted(token, granted).path
                    )
                for process in self.processes:
                    self._start(process)
                self._started.set_result(None)
                self._poller.register(self._channel.connection, select.POLLIN)
                while self._running:
                    for fd, _ in self._poller.poll():
                        if fd in self._running:
                            self._reap(fd)
                        elif fd == self._channel.connection.fileno():
                            self._hear_supervisor()
                            break  # it may have reaped ranks, so the other events are stale
            except BaseException as error:
                self.interrupt(signal.SIGKILL)
                for fd in list(self._running):
                    self._reap(fd)
                shutil.rmtree(granted, ignore_errors=True)
                (self._done if self._started.done() else self._started).set_exception(error)
            else:
                shutil.rmtree(granted, ignore_errors=True)
                self._done.set_result(dict(sorted(self._codes.items())))

    def _start(self, process: Process, **extra: str) -> None:
        enter, user = [], self._placement.user_namespace
        if network := self._placement.sites[process.host].namespace:
            enter = [linux.program("nsenter"), f"--net={network}"]
            if not os.path.samefile(user, "/proc/self/ns/user"):
                enter += [f"--user={user}", "--preserve-credentials"]
        with self._lock:
            if self._stopping:
                return
            child = subprocess.Popen(
                [*enter, linux.program("setpriv"), "--pdeathsig=KILL", "--", *self._command],
                env={**self._environment, **process.environment, **extra},
                stdin=subprocess.DEVNULL,
                stdout=self._stdout,
                stderr=self._stderr,
                process_group=0,
            )
            fd = process_descriptor(child.pid)
            self._running[fd] = process, child
        self._poller.register(fd, select.POLLIN)
        self._channel.send(messages.Rank(process.host, child.pid, running=True))

    def _reap(self, fd: int) -> None:
        self._poller.unregister(fd)
        with self._lock:
            process, child = self._running.pop(fd)
        os.close(fd)
        linux.signal_group(child.pid, signal.SIGKILL)  # whatever it left behind
        with suppress(Gone):
            self._channel.send(messages.Rank(process.host, child.pid, running=False))
        self._codes[process.ranks[0]] = child.wait()

    def _hear_supervisor(self) -> None:
        try:
            self._channel.fill()
        except Gone:
            self._poller.unregister(self._channel.connection)
            self.interrupt(signal.SIGKILL)
        while self._channel.has_line:
            restarted = self._channel.result(str)
            if self._rejoin:
                self._relaunch(restarted)

    def _relaunch(self, host: str) -> None:
        for fd in [fd for fd, (process, _) in self._running.items() if process.host == host]:
            self._reap(fd)
        for process in self.processes:
            if process.host == host and self._codes.get(process.ranks[0]) == -signal.SIGKILL:
                self._start(process, TIMEWEAVE_RESTARTED="1")
