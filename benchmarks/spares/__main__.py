"""The time from the loss of a host until a PyTorch job has made a step that it had not made before.

    python -m benchmarks.spares [FAULT...] [--job JOB]... [--silence-s S] [--rounds N]

Eight hosts of a shaped testbed train. The job `spare` is examples/torch/elastic_moe.py with a ninth
host, and its losses must equal those of a run with no fault. The others are data-parallel jobs
under torchft, which go on with seven hosts.
"""

from __future__ import annotations

import os
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random
from statistics import median
from typing import Any, NamedTuple

import click
import numpy as np

from benchmarks.clusters import leaf_spine
from timeweave.model.faults import Fault
from timeweave.testbed import api

HERE = Path(__file__).parent
JOBS = {
    "spare": [str(HERE.parents[1] / "examples/torch/elastic_moe.py")],
    "torchft-gloo": [str(HERE / "replica.py"), "gloo"],
    "torchft-timeweave": [str(HERE / "replica.py"), "timeweave"],
}
FAULTS: dict[str, Callable[[str], Fault]] = {
    "kill": lambda host: Fault("kill-host", host=host),
    "freeze": lambda host: Fault("pause-host", host=host),
    "cut": lambda host: Fault("partition", hosts=(host,)),
}
LIMIT_S = 200.0
STEPS_BEFORE, STEPS_AFTER = 8, 5


class Line(NamedTuple):
    at_s: float
    step: int
    loss: str
    is_first: bool  # since the start, or since a failure


class Training:
    """What rank 0 has printed so far, wherever it runs."""

    def __init__(self, launch: api.Launch, descriptor: int) -> None:
        self.launch, self.lines = launch, list[Line]()
        threading.Thread(target=self._read, args=[descriptor], daemon=True).start()

    def _read(self, descriptor: int) -> None:
        with open(descriptor) as file:
            for words in (text.split() for text in file if text.startswith("step ")):
                self.lines.append(Line(time.monotonic(), int(words[1]), words[3], len(words) > 4))

    def first(self, is_it: Callable[[Line], bool]) -> Line:
        until_s = time.monotonic() + LIMIT_S
        while time.monotonic() < until_s:
            has_ended = not self.launch.pids()
            time.sleep(0.05)
            if line := next(filter(is_it, self.lines), None):
                return line
            if has_ended:
                break
        raise click.ClickException(f"the job did not go on after {self.lines[-1:]}")

    def reach(self, step: int) -> Line:
        return self.first(lambda line: line.step >= step)

    def recover(self, since_s: float) -> Line:
        """The first step that is new, after the first failure since then."""
        again = self.first(lambda line: line.is_first and line.at_s > since_s)
        return self.reach(self.lines[self.lines.index(again) - 1].step + 1)


@contextmanager
def training(bed: api.Testbed, job: str, *words: str, **options: Any) -> Iterator[Training]:
    reading, writing = os.pipe()
    with open(writing, "w") as pipe:
        command = [sys.executable, *JOBS[job], *words]
        with bed.launch(command, stdout=pipe, **options) as launch:
            yield Training(launch, reading)
    bed.heal()


@click.command(help=__doc__)
@click.argument("faults", nargs=-1, type=click.Choice(list(FAULTS)), metavar="[FAULT...]")
@click.option("--job", "jobs", multiple=True, type=click.Choice(list(JOBS)))
@click.option("--silence-s", default=1.0, show_default=True)
@click.option("--slowdown", default=100.0, show_default=True)
@click.option("--rounds", default=3, show_default=True)
@click.option("--keep", type=click.Path(path_type=Path), help="A new folder, for the logs.")
def main(
    faults: tuple[str, ...],
    jobs: tuple[str, ...],
    silence_s: float,
    slowdown: float,
    rounds: int,
    keep: Path | None,
) -> None:
    topology, random = leaf_spine(3, 3, 2, ranks=1), Random()
    hosts = [host.name for host in topology.hosts]
    with (
        tempfile.TemporaryDirectory() as scratch,
        api.up(topology, keep or Path(scratch, "state"), slowdown=slowdown) as bed,
        (bed.folder / "ranks.log").open("w") as log,
    ):
        options = {"env": {"TIMEWEAVE_SILENCE_S": str(silence_s)}, "stderr": log}
        losses: set[tuple[int, str]] = set()
        for fault in (faults or tuple(FAULTS)) * rounds:
            for job in jobs or JOBS:
                spares = int(job == "spare")
                victim = random.choice(
                    hosts[1 - spares : 8]
                )  # torchft's lighthouse is on the first
                with training(bed, job, hosts=hosts[: 8 + spares], spares=spares, **options) as run:
                    run.reach(STEPS_BEFORE)
                    step_s = median(np.diff([line.at_s for line in run.lines]))
                    time.sleep(step_s * random.random())
                    start_s = time.monotonic()
                    bed.fault(FAULTS[fault](victim))
                    new = run.recover(start_s)
                    run.reach(new.step + STEPS_AFTER)
                losses |= {line[1:3] for line in run.lines if spares}
                repeated = len(run.lines) - len({line.step for line in run.lines})
                click.echo(
                    f"{job:17} {fault:6} {victim}: {new.at_s - start_s:.2f} s, with steps of "
                    f"{step_s:.2f} s, of which {repeated} counted twice"
                )
        if losses:
            with training(bed, "spare", spares=1, **options) as run:
                run.reach(max(losses)[0])
            if odd := losses.difference(line[1:3] for line in run.lines):
                raise click.ClickException(f"losses differ from a run with no fault: {sorted(odd)}")
            click.echo(f"all losses of {len(losses)} steps equal those of a run with no fault")


if __name__ == "__main__":
    main()
