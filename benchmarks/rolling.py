"""An upgrade under load: restart every agent in order, and three controllers, while a job steps.

    python -m benchmarks.rolling [--racks N] [--servers N] [--slowdown X] [--hasty]

The job queues calls on the whole group, on its halves and on subgroups that it keeps making, and
checks every result. A pause is the longest time between two calls' returns on any rank.
"""

from __future__ import annotations

import itertools
import json
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np

import timeweave
from benchmarks.clusters import leaf_spine
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.model.faults import Fault
from timeweave.remote.statedir import StateDir
from timeweave.testbed import api

ROOT = Path(__file__).parents[1]
BLOCK = 509
FRESH_SUBGROUP_EVERY = 3  # rounds
LIMIT_S = 90


def _block(sender: int | np.ndarray, receiver: int | np.ndarray, number: int) -> np.ndarray:
    keys = np.asarray(sender * 1009 + receiver + number * 1_000_003)
    return (keys.reshape(-1, 1) * np.arange(1, BLOCK + 1)).ravel()


def _round(group: timeweave.Group, number: int, returned: Callable[[], None]) -> None:
    """Three calls in flight: one on shared memory, one in place and of two steps, one small."""
    everyone, rank = np.arange(group.size), group.rank
    data, out = (group.empty(group.size * BLOCK, np.int64) for _ in range(2))
    data[:] = _block(rank, everyone, number)
    total, gathered = _block(rank, everyone[:8], number), np.empty(group.size, np.int64)
    calls = [
        group.start.all_to_all(out, data),
        group.start.all_reduce(total, total),
        group.start.all_gather(gathered, np.array([rank + number])),
    ]
    for call in calls:
        call.wait()
        returned()
    assert np.array_equal(out, _block(everyone, rank, number))
    assert np.array_equal(total, sum(_block(each, everyone[:8], number) for each in everyone))
    assert np.array_equal(gathered, everyone + number)


def run_rank(folder: Path) -> None:
    returns: list[float] = []

    def returned() -> None:
        returns.append(time.monotonic())

    with timeweave.connect() as world:
        peers = range(world.rank % 2, world.size, 2)
        half, stop = world.subgroup(peers), np.zeros(1)
        for number in itertools.count():
            _round(world, number, returned)
            _round(half, number, returned)
            if number % FRESH_SUBGROUP_EVERY == 0:
                with world.subgroup(peers) as fresh:
                    _round(fresh, number, returned)
            stop[0] = (folder / "stop").exists()
            world.all_reduce(stop, stop)
            returned()
            if stop[0]:
                break
            if not world.rank:
                with (folder / "rounds").open("a") as rounds:
                    rounds.write(".")
        assert world.generation == half.generation == 0
    (folder / f"returns-{world.rank}.json").write_text(json.dumps(returns))


@dataclass(frozen=True)
class Pauses:
    """In seconds, for each restart."""

    agents: list[float]
    controllers: list[float]


def roll(bed: api.Testbed, folder: Path, hasty: bool = False) -> Pauses:
    """Raises RuntimeError if any call fails. `hasty` waits for agents, and not for the job."""
    rounds = folder / "rounds"
    rounds.touch()
    command = [sys.executable, "-m", "benchmarks.rolling", "--as-rank", str(folder)]
    path = os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")]))
    hosts = [host.name for host in bed.topology.hosts]
    windows: list[tuple[bool, float, float]] = []
    with bed.launch(command, env={"PYTHONPATH": path}) as job:
        ranks = len(job.pids())

        def until(condition: Callable[[], bool]) -> None:
            deadline = time.monotonic() + LIMIT_S
            while not condition():
                if len(job.pids()) < ranks or time.monotonic() > deadline:
                    raise RuntimeError(f"the job stopped after {len(windows)} restarts")
                time.sleep(0.02)

        def finish_rounds(count: int) -> None:
            due = rounds.stat().st_size + count
            until(lambda: rounds.stat().st_size >= due)

        def restart_agent(host: str) -> None:
            bed.fault(Fault("restart-agent", host=host))
            with closing(AgentSocket(StateDir(bed.folder), host, LIMIT_S)):
                pass

        def restart_leader() -> None:
            bed.undo(bed.fault(Fault("kill-controller", controller="leader")))
            until(bed.controllers_ready)

        finish_rounds(2)
        turns: list[str | None] = list(hosts)
        for quarter in (3, 2, 1):
            turns.insert(len(hosts) * quarter // 4, None)
        for host in turns:
            start_s = time.monotonic()
            restart_agent(host) if host else restart_leader()
            if not hasty:
                finish_rounds(1)
            windows.append((host is not None, start_s, time.monotonic()))
        finish_rounds(2)
        (folder / "stop").touch()
        if any(job.wait(LIMIT_S).values()):
            raise RuntimeError("a rank failed")
    returns = [np.array(json.loads(file.read_text())) for file in folder.glob("returns-*.json")]
    pauses = Pauses([], [])
    for is_agent, start_s, end_s in windows:
        gaps = (np.diff(at)[(at[1:] > start_s) & (at[:-1] < end_s)].max() for at in returns)
        (pauses.agents if is_agent else pauses.controllers).append(max(gaps))
    return pauses


@click.command(help=__doc__)
@click.option("--racks", default=4, show_default=True)
@click.option("--servers", default=16, show_default=True)
@click.option("--slowdown", type=float, help="Shape the links.  [default: the loopback]")
@click.option("--hasty", is_flag=True, help="Go on as soon as each agent is back.")
@click.option("--as-rank", type=click.Path(path_type=Path), hidden=True)
def main(
    racks: int, servers: int, slowdown: float | None, hasty: bool, as_rank: Path | None
) -> None:
    if as_rank:
        return run_rank(as_rank)
    topology = leaf_spine(racks, servers, ranks=1)
    links = {"slowdown": slowdown} if slowdown else {"shaped": False}
    with (
        tempfile.TemporaryDirectory() as folder,
        api.up(topology, Path(folder, "state"), controllers=3, **links) as bed,
    ):
        pauses = roll(bed, Path(folder), hasty)
    for name, each in vars(pauses).items():
        click.echo(
            f"{len(each)} {name} restarted, no call failed; "
            f"pause: median {statistics.median(each):.2f} s, worst {max(each):.2f} s"
        )


if __name__ == "__main__":
    main()
