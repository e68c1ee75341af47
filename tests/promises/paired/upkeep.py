"""Runs the job through an operator's chores: moves, rolling restarts and restores, among faults.

No process is started again under its old ranks. A host that has none is added by the launch's id.
"""

from __future__ import annotations

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import IO

from tests.promises.paired.faults import (
    HOSTS,
    OUTAGES,
    SETTLE_S,
    SLOWDOWN,
    SPARES,
    await_nodes,
    begin_outage,
    settle,
    strike,
)
from tests.promises.paired.job import Log, train
from tests.recovery.scene import Rank, Scene, star
from tests.waiting import eventually
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.model.faults import Fault
from timeweave.remote.statedir import StateDir
from timeweave.testbed import api, messages

CHORES = "move", "move", "move", "roll", "restore", "restore"
KINDS = "kill", "kill", "pause", "partition", "kill-agent"
HEARTBEATS_S = 4.0  # after the controllers' start, for a job to reform as usual


def train_by_id(rank: Rank, silence_s: float, folder: str, id_in: str) -> None:
    del os.environ["TIMEWEAVE_LAUNCH"], os.environ["TIMEWEAVE_LAUNCH_ID"]
    os.environ.update({id_in: "the id"}, TIMEWEAVE_DIR=folder)
    train(rank, silence_s)


class Operator:
    def __init__(
        self, scene: Scene, out: IO[str], seed: str, silence_s: float, ranks_per_host: int
    ) -> None:
        self._scene, self._bed, self._out, self._silence_s = scene, scene.bed, out, silence_s
        self._draw, self._log = random.Random(seed), Log(scene.folder)
        self._size, self._grant = HOSTS * ranks_per_host, scene.folder / "ann"
        self._launches: list[api.Launch] = []
        self._hosts: list[str] = []  # that have the job's ranks

    def run(self, faults: int) -> None:
        """It ends with a restore from before a reform, after which the job must still finish."""
        self._ask("grant", "ann", "-o", self._grant)
        self._log.note("launch", size=self._size)
        self._launch("train", "TIMEWEAVE_LAUNCH_ID", hosts=[f"h[0-{HOSTS}]"], spares=1)
        while self._settle() and faults > 0:
            self._add_spares()
            faults -= self._episode()
        if self._hosts:
            self._add_spares()
            backup = self._back_up()
            self._move()
            self._log.note("episode", is_harmless=True)
            self._restore(*backup)
        if self._hosts and self._settle():
            self._scene.put("stop")
            settle(self._log, self._size, None, "finished", 1)

    def _episode(self) -> int:
        """Returns its number of faults. One may come in a move or a roll, or after a restore."""
        draw = self._draw
        chore, kind, host = draw.choice(CHORES), draw.choice(KINDS), draw.choice(self._hosts)
        is_harmless = draw.random() < 0.4
        self._log.note("episode", is_harmless=is_harmless)
        if chore == "restore":
            self._restore(*self._back_up())
            time.sleep(HEARTBEATS_S)
        if chore == "move" and draw.random() < 0.4:
            begin_outage(self._scene, self._log, draw.choice([*OUTAGES][:-1]), draw.uniform(1, 8))
        with ThreadPoolExecutor() as threads:
            chores = {"move": self._move, "roll": lambda: self._roll(host * (not is_harmless))}
            doing = threads.submit(chores.get(chore, lambda: None))
            if not is_harmless:
                time.sleep(draw.uniform(0, 3))
                remedy = strike(self._scene, self._log, kind, host)
                time.sleep(draw.uniform(0.5, self._silence_s + 4))
                remedy()
            doing.result()
        if error := await_nodes(self._scene):
            self._log.note("crashed", error=error)
        return int(not is_harmless)

    def _move(self) -> None:
        """Afterwards the host's processes end, as when its allocation is given back."""
        host = self._draw.choice(self._hosts)
        said = self._ask("job", "move", "train", host, may_fail=True)
        self._log.note("chore", kind="move", host=host, said=said)
        if said is not None and self._settle():
            self._log.note("moved", host=host, hosts=self._hosts)
            for pid in () if host in self._hosts else self._pids(host):
                with suppress(ProcessLookupError):  # a fault has killed it meanwhile
                    os.kill(pid, signal.SIGTERM)

    def _roll(self, but_for: str) -> None:
        self._log.note("chore", kind="roll")
        for index in range(3):
            self._bed.undo(*self._stop_controllers(index))
            eventually(self._bed.controllers_ready, SETTLE_S)
        for host in sorted({it.name for it in self._bed.topology.hosts} - {but_for}):
            self._scene.fault("restart-agent", host=host)
            with closing(AgentSocket(StateDir(self._bed.folder), host, SETTLE_S)):
                pass

    def _back_up(self) -> tuple[Path, str | None]:
        """Returns the backup, and the revisions of a job that has just been submitted."""
        (workload := self._scene.folder / "workload").mkdir(exist_ok=True)
        keys = {"collective": "all-gather", "size": 48 * self._draw.randrange(1, 999)}
        (workload / "workload.json").write_text(json.dumps(keys))
        self._ask("job", "submit", "kept", workload)
        stopped = self._stop_controllers(index := self._bed.leader())
        shutil.rmtree(backup := self._scene.folder / "backup", ignore_errors=True)
        subprocess.run(["cp", "-a", self._disk(index), backup], check=True)
        self._bed.undo(*stopped)
        eventually(self._bed.controllers_ready, SETTLE_S)
        return backup, self._ask("job", "revisions", "kept")

    def _restore(self, backup: Path, revisions: str | None) -> None:
        self._log.note("chore", kind="restore")
        self._ask("job", "submit", "kept", self._scene.folder / "workload", "--weight", 2)
        stopped = self._stop_controllers(0, 1, 2)
        words = "restore", backup, "--data", self._disk(self._draw.randrange(3))
        where = {"hosts": ["h0"], "ranks_per_host": 1, "stdout": self._out, "stderr": self._out}
        with self._bed.launch(self._command(*words), **where) as restoring:
            assert restoring.wait(SETTLE_S) == {0: 0}, "see ranks.log"
        self._bed.undo(*stopped)
        eventually(self._bed.controllers_ready, SETTLE_S)
        self._log.note("restored", saved=revisions, got=self._ask("job", "revisions", "kept"))

    def _add_spares(self) -> None:
        """Waits until every host is in the launch."""
        names = self._bed.topology.names[: HOSTS + SPARES]
        for host in (name for name in names if not self._pids(name)):
            self._log.note("chore", kind="add", host=host)
            self._launch(f"allocation-{len(self._launches)}", "TIMEWEAVE_SPARE_OF", hosts=[host])

        def are_listed() -> bool:
            (launch,) = json.loads(self._ask("launches", "--job", "train") or "")
            return len(launch.get("spares", ())) == SPARES

        eventually(are_listed, SETTLE_S)
        self._settle()

    def _launch(self, job: str, id_in: str, **where: object) -> None:
        options = {"job": job, "stdout": self._out, "stderr": self._out, **where}
        arguments = self._silence_s, str(self._grant), id_in
        self._launches.append(self._scene.launch(train_by_id, *arguments, **options))

    def _pids(self, host: str) -> list[int]:
        return [
            pid
            for launch in self._launches
            for rank, pid in launch.pids().items()
            if launch.processes[rank].host == host
        ]

    def _settle(self) -> list[str]:
        self._hosts = settle(self._log, self._size, None)
        return self._hosts

    def _disk(self, index: int) -> Path:
        return self._bed.folder / "testbed" / "disks" / str(index)

    def _stop_controllers(self, *indices: int) -> list[int]:
        """A fault names a controller only by its role, so this aims it by hand."""
        fault = Fault("kill-controller", controller="follower")
        return self._bed.request(messages.Inject([(fault, [it]) for it in indices]), list[int])

    def _command(self, *words: object) -> list[str]:
        words = *words, "--json", "--dir", self._bed.folder
        return [sys.executable, "-m", "timeweave", *map(str, words)]

    def _ask(self, *words: object, may_fail: bool = False) -> str | None:
        """A command's JSON. It notes a failure, and raises unless `may_fail`."""
        done = subprocess.run(command := self._command(*words), capture_output=True, text=True)
        if done.returncode:
            self._log.note("declined", command=command[3:], error=done.stderr)
            assert may_fail, done.stderr
        return None if done.returncode else done.stdout


def record(folder: Path, faults: int, seed: str, silence_s: float, ranks_per_host: int = 1) -> None:
    options = {"ranks": ranks_per_host, "controllers": 3, "slowdown": SLOWDOWN}
    with star(folder, HOSTS + SPARES, **options) as scene, (folder / "ranks.log").open("w") as out:
        Operator(scene, out, seed, silence_s, ranks_per_host).run(faults)
