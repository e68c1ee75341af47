"""What a day of faults costs a job of 2,048 servers, from each fault's cost on real processes.

    python -m benchmarks.bad_day [FAULT...] [--seed N] [--testbeds N]
    python -m benchmarks.bad_day --healthy-s 3600 --hogs 4

A job of 16 hosts under `run`, with a spare in each rack, meets each fault once, in a seeded order
and at seeded places. A fault's cost is the time that the job loses beyond what its surviving
hardware must lose. What it still loses after 20 s counts for as long as `rates` says that the
fault lasts. With --healthy-s there is no fault, the hot ranks change, and no rank may move.
"""

from __future__ import annotations

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import pairwise, product
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import click
import numpy as np

from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

from .rates import RATES

RACKS, SERVERS, SPINES = 4, 4, 4
SLOWDOWN = 6000
WARM_STEPS, HEALTHY_S, SETTLE_S, FAULT_S, REST_S = 20, 10.0, 20.0, 32.0, 6.0
FLAPS, FLAP_S = 6, 1.0
DAY_S = 24 * 3600


class Cost(NamedTuple):
    lost_s: float  # by one such fault, as it was injected
    settled: float  # the throughput after `SETTLE_S`, of what the hardware allows
    replaced_s: float | None  # when the first step on other hosts ended
    failed: bool  # some step did


def cluster(racks: int) -> Topology:
    """Two planes of leaves under hashing spines, oversubscribed 4:1. Spares come last."""
    places = sorted(product(range(racks), range(SERVERS + 1)), key=lambda it: it[1] == SERVERS)
    leaves = [f"leaf{rack}{plane}" for rack in range(racks) for plane in "ab"]
    spines = [f"spine{number}" for number in range(SPINES)]
    links = [Link(f"r{r}s{s}", f"leaf{r}{plane}", 100, 0.005) for r, s in places for plane in "ab"]
    links += [Link(leaf, spine, 100 / SPINES, 0.005) for leaf in leaves for spine in spines]
    hosts = tuple(Host(f"r{r}s{s}", ranks=1) for r, s in places)
    return Topology(hosts, tuple(links), tuple(map(Switch, leaves + spines)), routing="ecmp")


class Job:
    def __init__(self, bed: api.Testbed, folder: Path) -> None:
        self.bed, self.folder = bed, folder

    def rows(self, key: str, since_s: float = 0.0) -> list[dict[str, Any]]:
        lines = (self.folder / "steps.jsonl").read_text().splitlines()
        return [row for row in map(json.loads, lines) if key in row and row["at_s"] > since_s]

    def steps_between(self, begin_s: float, end_s: float) -> float:
        """With the parts of those that span an end. Waits for the last of them."""
        while not self.rows("step", end_s):
            if time.monotonic() > end_s + 120:
                raise click.ClickException(f"the job has stopped: {self.rows('failure')[-1:]}")
            time.sleep(0.1)
        times_s, steps = zip(*((it["at_s"], it["step"]) for it in self.rows("step")), strict=True)
        return float(np.ptp(np.interp([begin_s, end_s], times_s, steps)))

    def measure(self, name: str, random: Random) -> Cost:
        time.sleep(HEALTHY_S)
        began_s = time.monotonic()
        step_s = HEALTHY_S / self.steps_between(began_s - HEALTHY_S, began_s)
        hosts = self.rows("step")[-1]["hosts"]
        host, began_s = random.choice(hosts), time.monotonic()
        with self._fault(name, host, random, began_s + FAULT_S):
            time.sleep(max(began_s + FAULT_S - time.monotonic(), 0))
        ended_s = time.monotonic()
        time.sleep(REST_S)
        # The uplinks bound the all-to-all, which is all of a step but the hottest rank's work.
        is_narrower = name == "dead-switch"
        allowed_s = step_s + is_narrower * (step_s - 0.2) / (SPINES - 1)
        useful_s = self.steps_between(began_s, ended_s) * allowed_s
        useful_s += self.steps_between(ended_s, ended_s + REST_S) * step_s
        lost_s = max(ended_s + REST_S - began_s - useful_s, 0) / (FLAPS if name == "flap" else 1)
        settled_s = self.steps_between(began_s + SETTLE_S, ended_s) * allowed_s
        changed = (it["at_s"] for it in self.rows("step", began_s) if it["hosts"] != hosts)
        return Cost(
            lost_s,
            settled_s / (ended_s - began_s - SETTLE_S),
            next((at_s - began_s for at_s in changed), None),
            bool(self.rows("failure", began_s)),
        )

    @contextmanager
    def _fault(self, name: str, host: str, random: Random, until_s: float) -> Iterator[None]:
        bed, ports = self.bed, [f"leaf{host[1]}{plane}" for plane in "ab"]
        lasting = {
            "dead-host": [Fault("kill-host", host=host)],
            "frozen-host": [Fault("pause-host", host=host)],
            "slow-ports": [Fault("slow-host", host=host, factor=0.1)],
            "lossy-ports": [Fault("lossy-link", tail=host, head=it, loss=0.1) for it in ports],
            "dead-switch": [Fault("kill-switch", switch=f"spine{random.randrange(SPINES)}")],
            "lost-controller": [Fault("kill-controller", controller="leader")],
        }
        for fault in lasting.get(name, ()):
            bed.fault(fault)
        if name == "late-rank":
            (self.folder / f"slow.{host}").touch()
        for _ in range(FLAPS if name == "flap" else 0):
            other = random.choice(self.rows("step")[-1]["hosts"])
            leaf = f"leaf{other[1]}{random.choice('ab')}"
            bed.fault(Fault("cut-link", tail=other, head=leaf, duration_s=FLAP_S))
            time.sleep(FAULT_S / FLAPS)
        while name == "pausing-host" and time.monotonic() < until_s - 1:
            bed.fault(Fault("pause-host", host=host, duration_s=min(4, until_s - time.monotonic())))
            time.sleep(max(min(6, until_s - time.monotonic()), 0))
        agent = bed.describe().pids[host] if name == "starved-agent" else 0
        while agent and time.monotonic() < until_s:
            for number, span_s in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
                os.kill(agent, number)
                time.sleep(span_s)
        yield
        (self.folder / f"slow.{host}").unlink(missing_ok=True)
        bed.heal()


@contextmanager
def running(seed: int, racks: int, steps_per_routing: int) -> Iterator[Job]:
    with tempfile.TemporaryDirectory() as top:
        folder, topology = Path(top), cluster(racks)
        (folder / "steps.jsonl").touch()
        program = [sys.executable, str(Path(__file__).with_name("rank.py")), top, str(seed)]
        program.append(str(steps_per_routing))
        with (
            api.up(topology, folder / "state", controllers=3, slowdown=SLOWDOWN, workers=1) as bed,
            bed.launch(program, spares=racks, rejoin=True) as launch,
        ):
            job = Job(bed, folder)
            while len(job.rows("step")) < WARM_STEPS and launch.pids():
                time.sleep(0.5)
            yield job
            if wrong := job.rows("wrong"):
                raise click.ClickException(f"wrong bytes: {wrong[:3]}")


def measure_all(names: list[str], seed: int) -> dict[str, Cost]:
    with running(seed, RACKS, 10**9) as job:
        costs = {name: job.measure(name, Random(f"{seed} {name}")) for name in names}
        with job.bed.controllers() as controllers:
            for it in controllers.call("GET", "/v1/status").get("moves", ()):
                print(f"{it['host']} was left: {it['reason']}")
        return costs


def report(costs: dict[str, Cost]) -> None:
    print("fault             a day  each, s after 20 s  replaced  s a day")
    day_s = 0.0
    for name, cost in ((name, costs[name]) for name in RATES if name in costs):
        rate = RATES[name]
        lasting_s = max(1 - cost.settled, 0) * max(rate.lasts_s - FAULT_S, 0)
        day_s += (own_s := rate.a_day * (cost.lost_s + lasting_s))
        replaced = "-" if cost.replaced_s is None else f"{cost.replaced_s:.1f} s"
        print(
            f"{name:16} {rate.a_day:6.1f} {cost.lost_s:8.2f} {cost.settled:10.0%} {replaced:>9} "
            f"{own_s:8.0f}{'  a step failed' * cost.failed}"
        )
    print(f"the job keeps {100 * (1 - day_s / DAY_S):.2f}% of what its surviving hardware allows")


def stay_healthy(seconds: float, seed: int, racks: int, hogs: int) -> None:
    """Prints a line a minute, and fails if a rank has moved."""
    with running(seed, racks, 60) as job, ExitStack() as stack:
        for _ in range(hogs):
            hog = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            stack.callback(hog.kill)
        began_s, changes = time.monotonic(), 0
        while (left_s := began_s + seconds - time.monotonic()) > 0:
            time.sleep(min(left_s, 60))
            steps, failures = job.rows("step"), job.rows("failure")
            changes = sum(one["hosts"] != other["hosts"] for one, other in pairwise(steps))
            told = f"{len(steps)} steps, {changes} changes of hosts, {len(failures)} failed calls"
            print(f"after {time.monotonic() - began_s:.0f} s: {told}", flush=True)
        for command in "status", "why":
            subprocess.run([sys.executable, "-m", "timeweave", command, "--dir", job.bed.folder])
    sys.exit(bool(changes))


@click.command()
@click.argument("faults", nargs=-1, type=click.Choice(list(RATES)))
@click.option("--seed", default=1, show_default=True)
@click.option("--testbeds", default=1, help="Divide the faults among so many, of 3 cores each.")
@click.option("--healthy-s", default=0.0, help="Inject no fault, for so long.")
@click.option("--hogs", default=0, help="With --healthy-s: processes that only spin.")
@click.option("--racks", default=RACKS, help="With --healthy-s.")
def main(
    faults: tuple[str, ...], seed: int, testbeds: int, healthy_s: float, hogs: int, racks: int
) -> None:
    if healthy_s:
        stay_healthy(healthy_s, seed, racks, hogs)
    names = Random(seed).sample(faults or list(RATES), len(faults or RATES))
    shares = [names[first::testbeds] for first in range(min(testbeds, len(names)))]
    with ProcessPoolExecutor(len(shares)) as pool:
        parts = pool.map(measure_all, shares, [seed] * len(shares))
        report({name: cost for part in parts for name, cost in part.items()})


if __name__ == "__main__":
    main()
