"""The processes of each host and controller: starting, pausing, killing and restarting them."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Literal

from timeweave.testbed import linux
from timeweave.testbed.linux import Namespace

State = Literal["running", "paused", "killed"]
SIGNALS = {"running": signal.SIGCONT, "paused": signal.SIGSTOP, "killed": signal.SIGKILL}
EXIT_WAIT_S = 10.0
STOP_WAIT_S = 1.0  # the parent of a stopped `vfork` child never stops
ORDERLY_STOP_S = 90.0  # as under systemd, SIGKILL follows


@dataclass(eq=False)
class Node:
    namespace: Namespace | None  # None when unshaped
    log: Path
    program: Callable[[], object] | None = None  # its agent or controller
    data: Path | None = None  # a controller's disk
    state: State = "running"
    pid: int | None = None
    crashed: bool = False
    stop_by_s: float = inf  # while its program is being replaced
    next_disk: Literal["kept", "empty", "old"] = "kept"
    boot: str = ""  # the boot id that its program sees, once it has lost power
    ranks: set[int] = field(default_factory=set)  # each leads a process group

    def start(self) -> None:
        self.stop_by_s = inf
        if self.program is not None and self.state == "running":
            keep = [self.namespace.fd] if self.namespace else []
            controller = self.data is not None  # it stands for a machine with its own processors
            self.pid = linux.fork("timeweave-agent", self._run, keep, own_session=controller)
            self.crashed = False

    def _run(self) -> None:
        assert self.program is not None
        output = os.open(self.log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        for standard in (1, 2):
            os.dup2(output, standard)
        os.close(output)
        if self.namespace:
            self.namespace.join()
            os.close(self.namespace.fd)
            linux.mount_own_proc(self.boot)
        self.program()

    def replace_program(self) -> None:
        """Ask it to stop. Whoever sees it end starts the next one."""
        if self.pid is None:
            self.start()
        elif self.stop_by_s == inf:
            self.stop_by_s = time.monotonic() + ORDERLY_STOP_S
            os.kill(self.pid, signal.SIGTERM)

    def restart(self) -> None:
        """Come back from a kill."""
        disk, self.next_disk, self.state = self.next_disk, "kept", "running"
        if self.data is not None:
            if disk == "kept":
                self.copy_disk()
            else:
                shutil.rmtree(self.data, ignore_errors=True)
                if disk == "old" and self._old_disk.exists():
                    _copy(self._old_disk, self.data)
        self.start()

    def copy_disk(self) -> None:
        """Keep the disk as it is now, for a later `old`. Its processes must not be running."""
        if self.data is not None and self.data.exists():
            shutil.rmtree(self._old_disk, ignore_errors=True)
            _copy(self.data, self._old_disk)

    @property
    def _old_disk(self) -> Path:
        return Path(f"{self.data}.old")


def _copy(source: Path, target: Path) -> None:
    # Sparse, because etcd reserves 64 MiB for each log file.
    subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)


def put(nodes: Iterable[Node], state: State) -> None:
    """Signal every process of these nodes. Returns once a pause or a kill has taken effect."""
    nodes, number = list(nodes), SIGNALS[state]
    leaders = {leader for node in nodes for leader in (*node.ranks, node.pid) if leader}
    for node in nodes:
        node.state = state
        for leader in (*node.ranks, *([node.pid] if node.pid else [])):
            linux.signal_group(leader, number)
    # Some may have left their group, or been started by hand in the namespace.
    namespaces, signalled = [node.namespace for node in nodes if node.namespace], set[int]()
    while others := linux.processes_in(namespaces) - signalled:
        for pid in others:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        signalled |= others
    if state == "paused":
        # A child that is being forked gets the SIGSTOP, but would miss a SIGCONT that came as soon.
        deadline = time.monotonic() + STOP_WAIT_S
        while linux.any_still_runs(leaders) and time.monotonic() < deadline:
            time.sleep(0.002)
    if state == "killed":
        deadline = time.monotonic() + EXIT_WAIT_S
        for node in nodes:
            if node.pid:
                os.waitpid(node.pid, 0)
                while (
                    node.namespace
                    and linux.signal_group(node.pid, 0)
                    and time.monotonic() < deadline
                ):
                    time.sleep(0.002)
                node.pid, node.stop_by_s = None, inf


def run_agent(arguments: list[str]) -> None:
    """Agents are forks of the supervisor, so that they share its imports and start at once."""
    sys.modules["timeweave.cli"].main(["agent", *arguments], prog_name="timeweave")


def run_controller(arguments: list[str], environment: dict[str, str]) -> None:
    command = [sys.executable, "-P", "-m", "timeweave", "controller", *arguments]
    os.execve(sys.executable, command, environment)
