"""The time from the loss of a host to the end of the next good step, under `timeweave.run`.

    python -m benchmarks.losses [FAULT...] [--racks N] [--servers N] [--silence-s S] [--rounds N]

The hosts are a shaped testbed's, with a process for each rank. A step is a checked all-to-all. Each
line is one launch: when the last survivor had its error, had reformed, and had made a good step.
With `--soak-s`, links fail under full load instead, and any failure of a step is a false alarm.
The last host's agent also restarts, and the first two agents' memory and descriptors are listed.
"""

from __future__ import annotations

import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

import click
import msgspec
import numpy as np

import timeweave
from benchmarks.clusters import leaf_spine, torus
from benchmarks.soak import private_bytes
from timeweave.model.faults import Fault
from timeweave.testbed import api

FAULTS = [
    f"{how}{whom}" for whom in ("", "-root", "-rack") for how in ("kill", "freeze", "cut")
] + ["kill-rank", "freeze-rank", "unplug", "freeze-roots-rack"]
LIMIT_S = 180.0  # for each stage
WATCHED_RANKS, WATCH_EVERY = 2, 10_000  # whose agents are measured, and the steps between
WARM_S = 3.0  # of steps before a fault, which comes at a random time in the next second


class Event(msgspec.Struct, array_like=True):
    what: str
    rank: int
    at_s: float
    detail: str = ""


def be_rank(news: Path, block: int, silence_s: float | None) -> None:
    file, me = news.open("ab", buffering=0), int(os.environ["TIMEWEAVE_RANKS"])
    said: set[tuple[str, int]] = set()

    def say(what: str, generation: int, detail: str = "") -> None:
        if (what, generation) not in said:
            said.add((what, generation))
            file.write(msgspec.json.encode(Event(what, me, time.monotonic(), detail)) + b"\n")

    def compute(group: timeweave.Group, state: timeweave.State) -> tuple[int, bool]:
        say("reformed" if group.generation else "started", group.generation, str(os.getpid()))
        data = np.full((group.size, block), (me + state.step) % 251, np.uint8)
        receipt = group.all_to_all(out := np.empty_like(data), data)
        if ((np.array(group.members)[:, None] + state.step) % 251 != out).any():
            say("wrong", group.generation)
        if me < WATCHED_RANKS and not state.step % WATCH_EVERY:
            files = len(os.listdir(f"/proc/{group.agent_pid}/fd"))
            held = f"{private_bytes(group.agent_pid) / 2**20:.1f} MiB and {files} files"
            say("held", state.step, f"step {state.step}: {held}")
        return group.generation, receipt.fallback

    def apply(state: timeweave.State, update: tuple[int, bool]) -> None:
        generation, is_fallback = update
        say("good step" if generation else "first step", generation)
        if generation and not is_fallback:
            say("planned step", generation)
        if not me and not state.step % 100:
            say("steps", state.step, str(state.step))

    def on_failure(error: Exception) -> None:
        say("error", len(said), str(error))

    options = {} if silence_s is None else {"silence_s": silence_s}
    state = timeweave.State({"weights": np.zeros(1024)})
    timeweave.run(state, compute, apply, on_failure=on_failure, arrival_timeout_s=120, **options)


class News:
    def __init__(self, path: Path) -> None:
        path.write_bytes(b"")
        self.path = path

    def events(self, what: str) -> list[Event]:
        lines = self.path.read_bytes().split(b"\n")[:-1]
        return [msgspec.json.decode(it, type=Event) for it in lines if f'["{what}"'.encode() in it]

    def last_s(self, what: str, ranks: set[int]) -> float:
        """When the last of these ranks first said this."""
        until_s = time.monotonic() + LIMIT_S
        while time.monotonic() < until_s:
            times_s = {it.rank: it.at_s for it in reversed(self.events(what)) if it.rank in ranks}
            if len(times_s) == len(ranks):
                return max(times_s.values())
            time.sleep(0.2)
        errors = {each.detail for each in self.events("error")}
        raise click.ClickException(f"not every rank got to '{what}': {sorted(errors)[:3]}")


def inject(bed: api.Testbed, name: str, racks: list[list[str]], news: News) -> list[str]:
    """Returns the hosts that are lost. If there is none, the last rank is."""
    how, _, whom = name.partition("-")
    if whom == "rank":
        pid = int(max(news.events("started"), key=lambda event: event.rank).detail)
        os.kill(pid, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        return []
    places = {"": racks[-1][-1:], "root": racks[0][:1], "rack": racks[-1], "roots-rack": racks[0]}
    hosts = places[whom]
    if how in ("kill", "freeze"):
        kind = "kill-host" if how == "kill" else "pause-host"
        bed.faults([Fault(kind, host=host) for host in hosts])
    elif how == "cut":
        bed.fault(Fault("partition", hosts=tuple(hosts)))
    else:  # it still reaches the controllers
        cables = [it for it in bed.topology.links if hosts[0] in (it.tail, it.head)]
        bed.faults([Fault("cut-link", tail=it.tail, head=it.head) for it in cables])
    return hosts


def lose(
    bed: api.Testbed, launch: api.Launch, name: str, racks: list[list[str]], news: News
) -> str:
    places = {process.ranks[0]: process.host for process in launch.processes}
    news.last_s("first step", set(places))
    time.sleep(WARM_S + Random().random())
    start_s = time.monotonic()
    lost = inject(bed, name, racks, news)
    left = {r for r, host in places.items() if host not in lost and (lost or r < max(places))}
    stages = "error", "reformed", "good step", "planned step"
    times = ", ".join(f"{stage} {news.last_s(stage, left) - start_s:.2f} s" for stage in stages)
    failures = sum(event.rank == min(left) for event in news.events("error"))
    return f"{name:17} {times}; {failures} failure{'s' * (failures != 1)}"


def soak(bed: api.Testbed, launch: api.Launch, for_s: float, news: News) -> str:
    """One cable or switch is harmed at a time, so that there is always a way round."""
    news.last_s("first step", {process.ranks[0] for process in launch.processes})
    random, until_s, count = Random(1), time.monotonic() + for_s, 0
    while time.monotonic() < until_s:
        link, switch = random.choice(bed.topology.links), random.choice(bed.topology.switches)
        fault = random.choice(
            [
                Fault("cut-link", tail=link.tail, head=link.head),
                Fault("degrade-link", tail=link.tail, head=link.head, factor=0.05),
                Fault("lossy-link", tail=link.tail, head=link.head, loss=0.1),
                Fault("flap-link", tail=link.tail, head=link.head, down_s=0.5, up_s=0.5),
                Fault("kill-switch", switch=switch.name),
                Fault("restart-agent", host=bed.topology.hosts[-1].name),
            ]
        )
        before, count = len(news.events("error")), count + 1
        bed.fault(fault)
        time.sleep(random.uniform(2, 6))
        bed.heal()
        time.sleep(random.uniform(1, 2))
        for event in news.events("error")[before:][:1]:
            click.echo(f"under {msgspec.json.encode(fault).decode()}: {event.detail}")
    for event in sorted(news.events("held"), key=lambda event: event.rank):
        click.echo(f"rank {event.rank}'s agent at {event.detail}")
    alarms = sum(not event.rank for event in news.events("error"))
    steps = news.events("steps")[-1].detail
    return f"{alarms} false alarms in {for_s:g} s, {count} faults and over {steps} steps"


@click.command(help=__doc__)
@click.argument("faults", nargs=-1, type=click.Choice(FAULTS), metavar="[FAULT...]")
@click.option("--racks", default=3, show_default=True)
@click.option("--servers", default=4, show_default=True, help="In each rack.")
@click.option("--ranks", default=1, show_default=True, help="On each server.")
@click.option("--torus", "is_torus", is_flag=True, help="Of --racks x --racks one-rank hosts.")
@click.option("--block", default=4096, show_default=True, help="Bytes from a rank to each rank.")
@click.option("--slowdown", default=100.0, show_default=True)
@click.option("--silence-s", type=float)
@click.option("--rounds", default=3, show_default=True)
@click.option("--soak-s", default=0.0)
@click.option("--keep", type=click.Path(path_type=Path), help="A new folder, for the logs.")
@click.option("--as-rank", type=click.Path(path_type=Path), hidden=True)
def main(
    faults: tuple[str, ...],
    racks: int,
    servers: int,
    ranks: int,
    is_torus: bool,
    block: int,
    slowdown: float,
    silence_s: float | None,
    rounds: int,
    soak_s: float,
    keep: Path | None,
    as_rank: Path | None,
) -> None:
    if as_rank:
        be_rank(as_rank, block, silence_s)
        return
    topology = torus(racks) if is_torus else leaf_spine(racks, servers, 2 + 2 * (racks > 4), ranks)
    rows = np.reshape(topology.names[: len(topology.hosts)], (racks, -1)).tolist()
    with (
        tempfile.TemporaryDirectory() as scratch,
        api.up(topology, keep or Path(scratch, "state"), slowdown=slowdown) as bed,
    ):

        def report(trial: Callable[[api.Launch, News], str]) -> None:
            news = News(Path(scratch, "news"))
            words = ["-m", "benchmarks.losses", "--as-rank", str(news.path), *sys.argv[1:]]
            with bed.launch([sys.executable, *words]) as launch:
                click.echo(trial(launch, news))
            if news.events("wrong"):
                raise click.ClickException("a rank got wrong bytes")
            bed.heal()

        if soak_s:
            report(lambda launch, news: soak(bed, launch, soak_s, news))
        for name in () if soak_s else (faults or FAULTS) * rounds:
            report(lambda launch, news, name=name: lose(bed, launch, name, rows, news))


if __name__ == "__main__":
    main()
