"""The controllers under a whole cluster's agents: idle, at a large launch, and as the leader dies.

The three controllers are real, with TLS, and have half of the cores to themselves. Most agents and
all of the large job's ranks are scripted. Four real agents run a small job through the failover.
"""

from __future__ import annotations

import contextlib
import os
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import msgspec
import numpy as np

import timeweave
from benchmarks.clusters import leaf_spine
from benchmarks.scripted_agents import scripted_agents
from benchmarks.service import LocalService
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S

REAL_HOSTS = 4
RANKS = 8  # on each host of the large job


class Outcome(msgspec.Struct):
    registered_s: float = 0.0  # all agents start at once, and fetch the topology
    connected_s: float = 0.0
    idle_share: float = 0.0  # of a core, that the leader uses while the large job is connected
    reformed_s: float = 0.0  # without the job's last host, from its death
    back_s: float = 0.0  # from the leader's death until the next has heard every agent
    steps: int = 0  # of the small job meanwhile. Each was exact, or this would have raised
    longest_step_s: float = 0.0


@contextlib.contextmanager
def _small_job(service: LocalService, hosts: list[str]) -> Iterator[list[float]]:
    """Yields the list of its steps' times."""
    times_s, begun, over = list[float](), threading.Event(), threading.Event()

    def work(rank: int) -> None:
        place = {"state_dir": service.state.path, "host": hosts[rank], "launch": "small"}
        with timeweave.connect(**place, ranks=[rank], size=len(hosts)) as group:
            total, step = np.zeros(2, np.int64), 0
            while not total[1]:
                start_s, step = time.monotonic(), step + 1
                group.all_reduce(total, np.array([step, over.is_set()], np.int64))
                if total[0] != step * len(hosts):
                    raise click.ClickException(f"step {step} gave a wrong sum")
                if not rank and step > 1:
                    times_s.append(time.monotonic() - start_s)
                    begun.set()
                time.sleep(0.02)

    with service.agents(hosts), ThreadPoolExecutor(len(hosts)) as threads:
        ranks = [threads.submit(work, rank) for rank in range(len(hosts))]
        try:
            while not begun.wait(0.1) and not any(each.done() for each in ranks):
                pass
            yield times_s
        finally:
            over.set()
        for each in ranks:
            each.result()


def run(folder: Path, agents: int, job_hosts: int, idle_s: float) -> Outcome:
    """With no `idle_s`, the leader dies as soon as all have started, and no job is launched."""
    topology, outcome = leaf_spine(agents // 16, 16, ranks=RANKS), Outcome()
    names, cores = [host.name for host in topology.hosts], sorted(os.sched_getaffinity(0))
    size, apart = job_hosts * RANKS, len(cores) // 2
    ranks = {
        host: range(RANKS * index, min(RANKS * (index + 1), size))
        for index, host in enumerate(names[:-REAL_HOSTS])
    }
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, cores[:apart] or cores)
        service = stack.enter_context(LocalService(folder, topology, count=3, tls=True))
        os.sched_setaffinity(0, cores[apart:])
        processes = min(len(cores) - apart, 1 + agents // 128)
        crowd = stack.enter_context(scripted_agents(service.state.path, ranks, processes))
        outcome.registered_s = crowd.order("start")
        crowd.order("be_heard", time.monotonic())
        if idle_s:
            outcome.connected_s = crowd.order("connect", size)
            time.sleep(min(idle_s, HEARTBEAT_EVERY_S))
            leader = service.status().leader
            before_s = service.processor_s(leader)
            time.sleep(idle_s)
            outcome.idle_share = (service.processor_s(leader) - before_s) / idle_s
            outcome.reformed_s = crowd.order("reform", size, names[job_hosts - 1])
        click.echo(f"Before the leader dies: {outcome}", err=True)

        with _small_job(service, names[-REAL_HOSTS:]) as steps_s:
            service.kill(service.status().leader)
            outcome.back_s = crowd.order("be_heard", time.monotonic() + 0.1)
        outcome.steps, outcome.longest_step_s = len(steps_s), max(steps_s)
    return Outcome(*(round(each, 3) for each in msgspec.structs.astuple(outcome)))


@click.command(help=__doc__)
@click.option("--agents", default=4096, show_default=True, help="A multiple of 16.")
@click.option("--job-hosts", default=2048, show_default=True, help=f"Each has {RANKS} ranks.")
@click.option(
    "--idle",
    "idle_s",
    default=9.0,
    show_default=True,
    help="Seconds to watch. With 0, the leader dies just after the start.",
)
@click.option("--keep", type=click.Path(path_type=Path), help="A new folder, for the logs.")
def main(agents: int, job_hosts: int, idle_s: float, keep: Path | None) -> None:
    if not 2 < job_hosts <= agents - REAL_HOSTS:
        raise click.BadParameter(f"it must be from 3 to --agents less {REAL_HOSTS}")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        click.echo(msgspec.json.encode(run(keep or Path(scratch), agents, job_hosts, idle_s)))


if __name__ == "__main__":
    main()
