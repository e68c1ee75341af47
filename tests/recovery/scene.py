"""Runs a test's own functions as the ranks of a launch, which talk to the test through files."""

from __future__ import annotations

import json
import os
import runpy
import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from tests.waiting import eventually
from timeweave.control.storage.replicated.etcd_process import find_etcd
from timeweave.errors import InputError
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

ROOT = Path(__file__).parents[2]


class Board:
    """Named values, which the test and every rank may put and read."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def put(self, name: str, value: object = True) -> None:
        (new := self.folder / f"{name}.{os.getpid()}.new").write_text(json.dumps(value))
        new.replace(self.folder / name)

    def has(self, *names: str) -> bool:
        return all((self.folder / name).exists() for name in names)

    def get(self, name: str, limit_s: float = 120):
        """Waits for it. A rank that has crashed ends the wait, with its error."""
        eventually(lambda: self.has(name) or self.has("crashed"), limit_s)
        assert self.has(name), self.get("crashed")
        return json.loads((self.folder / name).read_text())

    def each(self, name: str, ranks, limit_s: float = 120) -> list:
        return [self.get(f"{name}{rank}", limit_s) for rank in ranks]


class Rank(Board):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.id = int(os.environ["TIMEWEAVE_RANKS"].split(",")[0])
        self.has_restarted = "TIMEWEAVE_RESTARTED" in os.environ

    def say(self, name: str, value: object = True) -> None:
        self.put(f"{name}{self.id}", value)


class Scene(Board):
    def __init__(self, folder: Path, bed: api.Testbed, stack: ExitStack) -> None:
        super().__init__(folder)
        self.bed, self._stack = bed, stack

    def launch(self, program: Callable, *arguments: object, **options) -> api.Launch:
        """Each process calls `program(rank, *arguments)`, and then waits to be killed."""
        where = program.__code__.co_filename, program.__name__
        command = [sys.executable, "-m", __spec__.name, str(self.folder), *where]
        paths = f"{ROOT}:{ROOT / 'src'}:{os.environ.get('PYTHONPATH', ROOT)}"
        launch = self.bed.launch(
            [*command, json.dumps(arguments)], env={"PYTHONPATH": paths}, **options
        )
        return self._stack.enter_context(launch)

    def fault(self, kind: str, **fields) -> int:
        return self.bed.fault(Fault(kind, **fields))

    def agent(self, host: str) -> int | None:
        return self.bed.describe().pids.get(host)

    def reboot(self, host: str) -> int:
        """Returns its new agent's pid."""
        old = self.agent(host)
        self.bed.undo(self.fault("kill-host", host=host))
        return eventually(lambda: (new := self.agent(host)) != old and new)

    def received_bytes(self, host: str) -> int:
        """By all of the host's interfaces, since the testbed started."""
        table = Path(f"/proc/{self.agent(host)}/net/dev").read_text().splitlines()[2:]
        return sum(int(line.split(":")[1].split()[0]) for line in table)


@contextmanager
def star(
    folder: Path, hosts: int, latency_us: float | dict = 0.0, ranks: int = 1, **options
) -> Iterator[Scene]:
    """Hosts h0, h1, ... on one switch. A dict gives the latency of only some hosts' links."""
    latencies = (
        latency_us if isinstance(latency_us, dict) else dict.fromkeys(range(hosts), latency_us)
    )
    topology = Topology(
        tuple(Host(f"h{n}", ranks) for n in range(hosts)),
        tuple(Link(f"h{n}", "switch", 100.0, latencies.get(n, 0.0)) for n in range(hosts)),
        (Switch("switch"),),
    )
    with ExitStack() as stack:
        try:
            if options.get("controllers", 1) > 1:
                find_etcd()
        except InputError as error:
            pytest.skip(str(error))
        try:
            options = {"slowdown": 1000, "workers": 1} | options
            bed = stack.enter_context(api.up(topology, folder / "state", **options))
        except api.CannotShape as error:
            pytest.skip(str(error))
        yield Scene(folder, bed, stack)


def main(folder: str, file: str, name: str, arguments: str) -> None:
    rank = Rank(Path(folder))
    try:
        runpy.run_path(file)[name](rank, *json.loads(arguments))
    except Exception as error:
        rank.put("crashed", f"rank {rank.id}: {error!r}")
        raise
    signal.pause()


if __name__ == "__main__":
    main(*sys.argv[1:])
