"""The same record, from machines whose clocks agree to 2 ms. Each injects its own faults.

    python -m tests.promises.machines host RECORD HOSTS --start TIME      # on each host, as root
    python -m tests.promises.machines operate RECORD HOSTS --start TIME   # on one other machine

The controllers must be running, and TIMEWEAVE_DIR and TIMEWEAVE_HOST set. Nobody can wait for the
others here, so the faults follow a timetable. During its first episode, cut some hosts' power, and
start their command again. At the end, copy every host's RECORD into the operator's.
"""

from __future__ import annotations

import os
import random
import signal
import socket
import subprocess
import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

import click

from tests.promises import record
from tests.promises.elastic import Trainer
from tests.promises.publisher import Publisher
from tests.promises.rank import Flight, Rank
from tests.promises.workload import Order
from timeweave.client.group import Group
from timeweave.model.hostlist import expand
from timeweave.model.topology import Host

GROUP = "job.1"
BUFFER_BYTES = 16 << 20  # enough to keep a slow port busy, so that few steps must be recorded
AGENT_PORT, CONTROLLER_PORT = 7421, 7400
TICK_S = 0.05

# Each episode's length, and its faults' kinds and lengths. A star marks one of the first host.
# Those of 16 s and 40 s outlast the limits for reporting them and going on.
EPISODES = (
    (60, ()),
    (34, (("kill-host*", 16), ("kill-host", 16), ("kill-host", 16), ("kill-host", 16))),
    (24, (("pause-host*", 6), ("pause-host", 12), ("partition", 4), ("partition", 11))),
    (58, (("pause-host", 40), ("pause-host", 40), ("partition*", 40), ("partition", 40))),
    (36, (("restart-agent", 0), ("restart-agent*", 0), ("kill-host", 0.3), ("kill-host", 0.3))),
)


@dataclass(frozen=True)
class Entry:
    number: int
    kind: str
    host: str
    start: float
    end: float

    @property
    def injected(self) -> record.Injected:
        where = {"hosts": [self.host]} if self.kind == "partition" else {"host": self.host}
        victims = [] if self.kind == "restart-agent" else [self.host]
        return record.Injected(self.number, {"kind": self.kind, **where}, victims)


def timetable(hosts: list[str], start: float, seed: int) -> tuple[list[Entry], list[float]]:
    """The faults, and the time at which each episode ends."""
    draw, entries, ends = random.Random(seed), [], []
    for length_s, faults in EPISODES:
        for (kind, lasts_s), other in zip(faults, draw.sample(hosts[1:], len(faults)), strict=True):
            host, at = hosts[0] if "*" in kind else other, start + draw.uniform(0, 1.5)
            at += 8 * (kind == "kill-host" and lasts_s < 1)  # once the restarts are over
            entries.append(Entry(len(entries), kind.rstrip("*"), host, at, at + lasts_s))
        ends.append(start := start + length_s)
    return entries, ends


class BusyRank(Rank):
    def run_batch(self, group: Group, orders: list[Order]) -> list[Flight]:
        block_bytes = BUFFER_BYTES // self._full_size // 8 * 8
        larger = [replace(o, block_bytes=block_bytes) if o.index else o for o in orders]
        return super().run_batch(group, larger)


class Machine:
    """One host's agent and rank, which are the only processes that it signals."""

    def __init__(self, folder: Path, hosts: list[str], seed: int, addresses: list[str]) -> None:
        self._name, self._folder, self._seed = os.environ["TIMEWEAVE_HOST"], folder, seed
        self._hosts, self._addresses = hosts, dict(zip(hosts, addresses, strict=True))
        self._write = record.Writer(folder, f"machine-{self._name}")
        self._alive = folder / f"{self._name}.alive"
        self._processes: dict[str, subprocess.Popen] = {}
        self._cuts: set[str] = set()

    def run(self, entries: list[Entry], end: float) -> None:
        if self._alive.exists():
            number = len(entries) + self._hosts.index(self._name)
            fault = {"kind": "kill-host", "host": self._name, "power": "lost"}
            self._write(
                record.Injected(number, fault, [self._name], at=self._alive.stat().st_mtime)
            )
            self._write(record.Undone(number))
        changes = [(e.start, False, e) for e in entries] + [(e.end, True, e) for e in entries]
        try:
            self._start("agent", "rank")
            for at, undo, entry in sorted(changes, key=lambda change: change[:2]):
                self._watch_until(at)
                (self._undo if undo else self._inject)(entry)
            self._watch_until(end + 1)
        finally:
            self._kill()

    def _inject(self, entry: Entry) -> None:
        if entry.host == self._name:
            self._write(entry.injected)
        if entry.kind == "partition":
            self._cut(self._cuts | {entry.host})
        elif entry.host != self._name:
            return
        elif entry.kind == "kill-host":
            self._kill()
        elif entry.kind == "pause-host":
            self._signal(signal.SIGSTOP)
        else:
            self._processes["agent"].terminate()
            self._processes["agent"].wait()
            self._start("agent")

    def _undo(self, entry: Entry) -> None:
        if entry.kind == "partition":
            self._cut(self._cuts - {entry.host})
        if entry.host == self._name:
            if entry.kind == "kill-host":
                self._start("agent", "rank")
            self._signal(signal.SIGCONT)
            self._write(record.Undone(entry.number))

    def _cut(self, hosts: set[str]) -> None:
        """Each side drops what comes to or from the service's ports on the other."""
        self._cuts = hosts
        sources = ", ".join(socket.gethostbyname(self._addresses[host]) for host in hosts)
        only = "" if self._name in hosts else f"ip saddr {{ {sources} }}"
        rules = [
            f'iifname != "lo" {only} {protocol} {end} {{ {AGENT_PORT}, {CONTROLLER_PORT} }} drop;'
            for protocol in ("tcp", "udp") * bool(hosts)
            for end in ("sport", "dport")
        ]
        chain = f"chain cut {{ type filter hook input priority 0; {' '.join(rules)} }}"
        script = f"table ip promises\ndelete table ip promises\ntable ip promises {{\n{chain}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def _start(self, *names: str) -> None:
        commands = {
            "agent": ["timeweave", "agent"],
            "rank": [__spec__.name, "rank", str(self._folder), str(self._seed)],
        }
        place = {
            "TIMEWEAVE_RANKS": str(self._hosts.index(self._name)),
            "TIMEWEAVE_SIZE": str(len(self._hosts)),
            "TIMEWEAVE_LAUNCH": f"promises-{self._seed}",
            "TIMEWEAVE_LAUNCH_ID": f"promises-{self._seed}",
            "TIMEWEAVE_JOB": "job",
            "MESSAGES": "",
        }
        for name in names:
            command = [sys.executable, "-m", *commands[name]]
            self._processes[name] = subprocess.Popen(command, env=os.environ | place)

    def _signal(self, number: int) -> None:
        for process in self._processes.values():
            process.send_signal(number)

    def _kill(self) -> None:
        self._signal(signal.SIGKILL)
        while self._processes:
            self._processes.popitem()[1].wait()

    def _watch_until(self, at: float) -> None:
        while (left_s := at - time.time()) > 0:
            self._alive.touch()
            time.sleep(min(left_s, TICK_S))
            for name in [name for name, p in self._processes.items() if p.poll() is not None]:
                error = f"its {name} ended with {self._processes.pop(name).returncode}"
                self._write(record.Crashed(error, group=GROUP, rank=-1, host=self._name, pid=0))


@click.group(help=__doc__)
def main() -> None:
    pass


def _command(function):
    for parameter in (
        click.option("--seed", default=1),
        click.option("--start", type=float, required=True, help="Unix time."),
        click.argument("hosts", type=expand),
        click.argument("folder", type=click.Path(file_okay=False, path_type=Path)),
    ):
        function = parameter(function)
    return main.command()(function)


@_command
@click.option("--addresses", type=expand, help="The hosts' on the network, if not their names.")
def host(folder: Path, hosts: list[str], start: float, seed: int, addresses: list[str]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    entries, ends = timetable(hosts, start, seed)
    Machine(folder, hosts, seed, addresses or hosts).run(entries, ends[-1])


@main.command(hidden=True)
@click.argument("folder", type=Path)
@click.argument("seed", type=int)
def rank(folder: Path, seed: int) -> None:
    Trainer(BusyRank(folder, GROUP, seed, torch=False), folder).run(steps=1 << 40)


@_command
def operate(folder: Path, hosts: list[str], start: float, seed: int) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    write, ends = record.Writer(folder, "driver"), timetable(hosts, start, seed)[1]
    write(record.Launched(GROUP, len(hosts), hosts))
    jobs = {"job": [Host(name) for name in hosts]}
    publisher = Publisher(Path(os.environ["TIMEWEAVE_DIR"]), folder, jobs, seed, burst=6)
    publisher.start()
    time.sleep(max(ends[-1] - time.time(), 0))
    write(record.Stopped(GROUP))
    while missing := [name for name in hosts if not (folder / f"{name}.alive").exists()]:
        click.echo(f"waiting for the records of {len(missing)} hosts, such as {missing[0]}")
        time.sleep(5)
    events = record.Reader(folder).new_events()
    healed = [event.at for event in events if isinstance(event, record.Undone)]
    for end in ends:  # no controller is hit, and each host writes down its own crashes
        healed_at = max((at for at in healed if at < end), default=start)
        write(record.Settled(healed_at, [GROUP], True, [], at=end))
    for version in {v for e in events if isinstance(e, record.Ended) for v in e.versions}:
        publisher.versions_seen.put(version)
    publisher.finish()


if __name__ == "__main__":
    main()
