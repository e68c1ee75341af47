"""A job's start and its first losses, deployed as the manual says.

Everything is real: three controllers with TLS, an agent for each host and a process for each rank.
All run on this machine's loopback, and the controllers have a quarter of its cores to themselves.
A host takes about 150 MB.
"""

from __future__ import annotations

import contextlib
import gc
import os
import select
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NoReturn

import click
import msgspec

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from benchmarks.clusters import leaf_spine
from benchmarks.service import LocalService
from timeweave import CollectiveError, connect  # loaded here, and not in each rank

LIMIT_S = 120.0  # for each stage
LATER_STEPS = 5
TRIES = 3  # of a step
REST_S = 6.0  # between two faults
# The signal, and whether it goes to a whole rack's worth of hosts. The last that are left get it.
FAULTS = {
    "kill": (signal.SIGKILL, False),
    "freeze": (signal.SIGSTOP, False),
    "kill-rack": (signal.SIGKILL, True),
    "freeze-rack": (signal.SIGSTOP, True),
}


class Outcome(msgspec.Struct):
    """Times are until the last rank has got there."""

    connected_s: float
    first_step_s: float
    later_step_s: float  # the mean of the next LATER_STEPS
    error_s: list[float]  # these three after each fault
    reformed_s: list[float]
    good_step_s: list[float]
    leader_s: float  # the controllers' processor time, in all
    messages: int  # in which agents asked for their ranks
    lone_requests: int  # that ranks made of a controller themselves
    roles: dict[str, tuple[float, int]]  # processor seconds since the start, and private MiB


def _use(pid: int) -> np.ndarray:
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    rows = (row.split() for row in Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines())
    private_kib = sum(int(row[1]) for row in rows if row[0].startswith("Private_"))
    return np.array([sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), private_kib / 1024])


def _rank(number: int, place: dict, gates: Sequence[int], news: int) -> NoReturn:
    def say(event: str, error: str = "") -> None:
        os.write(news, msgspec.json.encode([event, time.monotonic(), error[:300]]) + b"\n")

    def step() -> None:
        total = np.zeros(1, np.int64)
        group.all_reduce(total, np.ones(1, np.int64))
        if total[0] != group.size:
            raise ValueError(f"the sum is {total[0]}, and not {group.size}")

    try:
        say("started")
        os.read(gates[0], 1)
        group = connect(launch="1", ranks=[number], **place)
        say("connected")
        step()
        say("first step")
        for _ in range(LATER_STEPS):
            step()
        say("later steps")
        for fault, gate in enumerate(gates[1:]):
            os.read(gate, 1)
            for _ in range(TRIES - 1):
                with contextlib.suppress(CollectiveError):
                    step()
                    break
                say(f"error {fault}")
                group.reform()
                say(f"reformed {fault}")
            else:
                step()
            say(f"good step {fault}")
    except Exception as error:
        say("failed", f"rank {number}: {error}")
    finally:
        time.sleep(10 * LIMIT_S)
        os._exit(0)


class _News:
    def __init__(self) -> None:
        self._reading, self.writing = os.pipe()
        self._unread, self._times_s = b"", dict[str, list[float]]()

    def last_s(self, event: str, count: int) -> float:
        """When the last of so many ranks said this."""
        until_s = time.monotonic() + LIMIT_S
        while len(times_s := self._times_s.get(event, [])) < count:
            if not select.select([self._reading], [], [], max(until_s - time.monotonic(), 0))[0]:
                raise click.ClickException(f"only {len(times_s)} ranks got to '{event}'")
            *lines, self._unread = (self._unread + os.read(self._reading, 1 << 16)).split(b"\n")
            for said, at_s, error in map(msgspec.json.decode, lines):
                if error:
                    raise click.ClickException(f"before '{event}': {error}")
                self._times_s.setdefault(said, []).append(at_s)
        return max(times_s)


@contextlib.contextmanager
def _processes() -> Iterator[list[int]]:
    started: list[int] = []
    try:
        yield started
    finally:
        for pid in started:
            os.kill(pid, signal.SIGKILL)
        for pid in started:
            with contextlib.suppress(ChildProcessError):
                os.waitpid(pid, 0)


def run(
    folder: Path, hosts: int, ranks: int, faults: Sequence[str] = ("kill",), **options: float
) -> Outcome:
    servers = min(hosts, 16)
    topology = leaf_spine(hosts // servers, servers, ranks=ranks)
    names, cores = [host.name for host in topology.hosts], sorted(os.sched_getaffinity(0))
    size, apart = len(names) * ranks, len(cores) // 4
    os.sched_setaffinity(0, cores[:apart] or cores)
    with (
        LocalService(folder, topology, count=3, tls=True) as service,
        open(folder / "agents.log", "ab") as log,
        _processes() as pids,
    ):
        os.sched_setaffinity(0, cores[apart:])
        state, network = service.state.path, service.state.address_of(0)[0].split(".")[1]
        agents = []
        for index, name in enumerate(names):
            address = f"127.{network}.{index // 200}.{1 + index % 200}"
            words = ["--dir", state, "--host", name, "--listen", address, "--cache", folder / name]
            command = [sys.executable, "-m", "timeweave", "agent", "--port=0", *words]
            agents.append(subprocess.Popen(command, stderr=log))
            pids.append(agents[-1].pid)
        service.wait_for_agents(len(names), 2 * LIMIT_S)

        news = _News()
        gates, openers = zip(*(os.pipe() for _ in range(1 + len(faults))), strict=True)
        gc.freeze()
        for number in range(size):
            if not (pid := os.fork()):
                place = {"state_dir": state, "host": names[number // ranks], "size": size}
                _rank(number, place | options, gates, news.writing)
            pids.append(pid)
        news.last_s("started", size)

        roles = {"leader": service.processes[service.status().leader].pid, "root": pids[0]}
        usual = max(len(names) // 3, 1)  # the faults take the last hosts
        roles |= {"agent": pids[usual], "rank": pids[len(names) + usual * ranks]}
        before_s = {role: _use(pid)[0] for role, pid in roles.items()}
        start_s, processor_s = time.monotonic(), service.processor_s()
        os.write(openers[0], bytes(size))
        times_s = [news.last_s(event, size) - start_s for event in ("connected", "first step")]
        times_s.append((news.last_s("later steps", size) - start_s - times_s[1]) / LATER_STEPS)
        left, error_s, reformed_s, good_s = len(names), list[float](), list[float](), list[float]()
        for number, (sent, is_rack) in enumerate(FAULTS[fault] for fault in faults):
            time.sleep(REST_S * bool(number))
            before, left, start_s = left, left - (servers if is_rack else 1), time.monotonic()
            for pid in (*pids[left:before], *pids[len(names) :][left * ranks : before * ranks]):
                os.kill(pid, sent)
            os.write(openers[1 + number], bytes(size))
            for event, found_s in (
                ("good step", good_s),
                ("reformed", reformed_s),
                ("error", error_s),
            ):
                found_s.append(round(news.last_s(f"{event} {number}", left * ranks) - start_s, 2))
        leader_s = round(service.processor_s() - processor_s, 2)
        routes = "/v1/agents/line joins", "/v1/groups/join"
        used = {role: _use(pid) - (before_s[role], 0) for role, pid in roles.items()}
        return Outcome(
            *(round(each, 2) for each in times_s),
            error_s,
            reformed_s,
            good_s,
            leader_s,
            *map(service.requests, routes),
            {role: (round(float(it[0]), 2), round(it[1])) for role, it in used.items()},
        )


@click.command(help=__doc__)
@click.option("--hosts", default=256, show_default=True)
@click.option("--ranks", default=8, show_default=True, help="On each host.")
@click.option("--keep", type=click.Path(path_type=Path), help="A new folder, for the logs.")
@click.option("--fault", "faults", type=click.Choice(list(FAULTS)), multiple=True, default=["kill"])
@click.option("--silence-s", default=20.0, show_default=True)
def main(
    hosts: int, ranks: int, keep: Path | None, faults: tuple[str, ...], silence_s: float
) -> None:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        outcome = run(keep or Path(scratch), hosts, ranks, faults, silence_s=silence_s)
        click.echo(msgspec.json.encode(outcome))


if __name__ == "__main__":
    main()
