"""Shows where a job's time goes: when its hosts finish each phase, and what they do meanwhile.

    python -m benchmarks.phases record OUT --size 128MiB --steps 3   # launched on each host
    python -m benchmarks.phases table OUT topology.json

The job is an all-to-all of new random bytes in every step, all of which are checked. It reforms
after a failure. The hosts' clocks must agree to well within a step. Hosts that share a machine
share its processor time and its port's counters.
"""

from __future__ import annotations

import contextlib
import json
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np

import timeweave
from timeweave.client.group import Group
from timeweave.model.topology_file import load_topology
from timeweave.model.units import parse_size

MACHINE = "user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen"  # as in /proc/stat
OWN = "agent's Python", "agent's pump", "agent waits for a core", "rank"
COLUMNS = "time", "received", "sent", *MACHINE, *OWN
ALL_BUT_ACKS = 0.998  # of a step's bytes at a port: a host then has its data
LAST_HOSTS = 3


class Sampler:
    """Reads the kernel's counters on its own thread. Each row has the COLUMNS."""

    def __init__(self, interface: str, every_s: float) -> None:
        self.rows: list[list[float]] = []
        self.agent_pid = 0
        self._interface, self._every_s = interface, every_s
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self) -> None:
        while True:
            ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(MACHINE)]
            machine_s = [int(it) / os.sysconf("SC_CLK_TCK") for it in ticks]
            own_s = *self._agent_s(), time.process_time()
            self.rows.append([time.time(), *self._bytes(), *machine_s, *own_s])
            time.sleep(self._every_s)

    def _bytes(self) -> list[float]:
        lines = (
            it.replace(":", " ").split() for it in Path("/proc/net/dev").read_text().split("\n")
        )
        ports = [it for it in lines if len(it) == 17 and it[0] != "lo" and it[1].isdigit()]
        ports = [it for it in ports if it[0].startswith(self._interface)]
        return [sum(int(it[column]) for it in ports) for column in (1, 9)]

    def _agent_s(self) -> list[float]:
        times_s = [0.0 if self.agent_pid else np.nan] * 3  # it is not known before `connect`
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{self.agent_pid}/task").iterdir():
                ran_ns, waited_ns, _ = map(int, (thread / "schedstat").read_text().split())
                times_s[thread.name != str(self.agent_pid)] += ran_ns / 1e9
                times_s[2] += waited_ns / 1e9
        return times_s


class Exchange:
    """One process's buffers. A rank's data is a window of a random pool, which moves each step."""

    def __init__(self, ranks: int, size_bytes: int) -> None:
        self._size_bytes = size_bytes
        self._pool = np.frombuffer(np.random.default_rng(0).bytes(2 * size_bytes), np.uint8)
        self._buffers = [[Group.empty(size_bytes, np.uint8) for _ in range(ranks)] for _ in "io"]

    def fill(self, group: Group, step: int) -> tuple[list[np.ndarray], list[np.ndarray]]:
        """Returns each rank's output and input."""
        used = self._size_bytes // group.size * group.size
        self._starts = np.random.default_rng(step).integers(self._size_bytes, size=group.size)
        outs, datas = ([it[:used] for it in each] for each in self._buffers)
        for rank, data in zip(group.ranks, datas, strict=True):
            data[:] = self._pool[self._starts[rank] :][:used]
        return outs, datas

    def wrong_blocks(self, group: Group, outs: list[np.ndarray]) -> int:
        block = self._size_bytes // group.size
        windows = np.lib.stride_tricks.sliding_window_view(self._pool, block)
        return sum(
            int((out.reshape(-1, block) != windows[self._starts + rank * block]).any(axis=1).sum())
            for rank, out in zip(group.ranks, outs, strict=True)
        )


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("out", type=click.Path(path_type=Path))
@click.option("--size", default="128MiB", help="Of each rank's buffer.")
@click.option("--steps", default=3)
@click.option("--groups", default=1, help="Deal the hosts in turn to so many all-to-alls.")
@click.option("--interface", default="", help="Count only ports whose names begin so.")
@click.option("--every-s", default=0.05, help="Between samples.")
def record(out: Path, size: str, steps: int, groups: int, interface: str, every_s: float) -> None:
    """Run one host's ranks, and write its record into OUT."""
    sampler, phases, wrong = Sampler(interface, every_s), [], 0

    @contextlib.contextmanager
    def phase(name: str) -> Iterator[None]:
        began_s, error = time.time(), ""
        try:
            yield
        except timeweave.CollectiveError as failure:
            error = str(failure)
            raise
        finally:
            phases.append({"name": name, "began": began_s, "ended": time.time(), "error": error})

    def run_steps(world: Group, host: str, step: int) -> Iterator[int]:
        nonlocal wrong
        places = {name: n % groups for n, name in enumerate(dict.fromkeys(world.hosts))}
        own = [rank for rank, name in enumerate(world.hosts) if places[name] == places[host]]
        with contextlib.nullcontext(world) if groups == 1 else world.subgroup(own) as group:
            agreed = [np.zeros(1, np.int64) for _ in world.ranks]
            with phase(f"first call of generation {world.generation}"):
                world.all_reduce(agreed, [np.array([step])] * len(agreed), "max")
            for number in range(int(agreed[0][0]), steps):
                outs, datas = exchange.fill(group, number)
                with phase(f"barrier {number} of generation {world.generation}"):
                    world.barrier()
                with phase(f"step {number} of generation {world.generation}"):
                    receipt = group.all_to_all(outs, datas)
                phases[-1]["fallback"] = receipt.fallback
                wrong += exchange.wrong_blocks(group, outs)
                yield number + 1

    host, step = os.environ["TIMEWEAVE_HOST"], 0
    try:
        with phase("connect"):
            world = timeweave.connect(arrival_timeout_s=120)
        with world:
            sampler.agent_pid = world.agent_pid
            exchange = Exchange(len(world.ranks), parse_size(size))
            for _ in range(4):
                try:
                    for done in run_steps(world, host, step):
                        step = done
                    world.barrier()
                    break
                except timeweave.CollectiveError:
                    with phase(f"reform of generation {world.generation}"):
                        world.reform()
    finally:
        time.sleep(2 * every_s)
        out.mkdir(parents=True, exist_ok=True)
        samples = np.round(sampler.rows[:], 4).tolist()
        text = json.dumps({"phases": phases, "samples": samples, "wrong_blocks": wrong})
        (out / f"{host}.json").write_text(text)
    raise SystemExit(bool(wrong) or step < steps)


def _counters(samples: np.ndarray, at_s: float) -> np.ndarray:
    return np.array([np.interp(at_s, samples[:, 0], column) for column in samples.T])


def _had_data_s(samples: np.ndarray, phase: dict) -> float:
    first, last = (_counters(samples, phase[edge])[1] for edge in ("began", "ended"))
    at_s = np.interp(first + ALL_BUT_ACKS * (last - first), samples[:, 1], samples[:, 0])
    return float(np.clip(at_s, phase["began"], phase["ended"]))


def _use(spent: np.ndarray, bytes_per_s: np.ndarray) -> str:
    """The mean over hosts, whose counters have risen by the rows of `spent`."""
    rise = dict(zip(COLUMNS, spent.T, strict=True))
    cores_s = sum(rise[name] for name in MACHINE).sum()
    shares = [f"port sends {np.mean(rise['sent'] / rise['time'] / bytes_per_s):.0%} of its rate"]
    shares += [f"{name} {rise[name].sum() / cores_s:.0%}" for name in MACHINE if name != "nice"]
    shares += [f"{name} {np.mean(rise[name] / rise['time']):.3f} cores" for name in OWN]
    return ", ".join(shares)


@main.command()
@click.argument("out", type=click.Path(path_type=Path))
@click.argument("topology_file")
@click.option("--most", default=12, help="Phases to list one by one.")
def table(out: Path, topology_file: str, most: int) -> None:
    """Print the table for the records in OUT. A phase's times count from its last host's start."""
    topology = load_topology(topology_file)
    records = {path.stem: json.loads(path.read_text()) for path in sorted(out.rglob("*.json"))}
    samples = {host: np.array(it["samples"]) for host, it in records.items()}
    rates = {host: topology.rate[topology.tail == topology.index[host]].sum() for host in records}
    by_name: dict[str, dict[str, dict]] = {}
    for host, each in records.items():
        for phase in each["phases"]:
            by_name.setdefault(phase["name"], {})[host] = phase
    wrong = sum(it["wrong_blocks"] for it in records.values())
    click.echo(f"{len(records)} hosts, {wrong} wrong blocks")
    steps_s, listed = [], 0
    for name, phases in sorted(
        by_name.items(), key=lambda it: min(p["began"] for p in it[1].values())
    ):
        hosts, is_step = list(phases), name.startswith("step")
        start_s = max(it["began"] for it in phases.values())
        ends_s = np.array([it["ended"] for it in phases.values()]) - start_s
        errors = [it["error"] for it in phases.values() if it["error"]]
        if is_step and not errors:
            steps_s.append(ends_s.max())
        listed = 0 if name.startswith("reform") else listed + 1
        if listed > most and not errors:
            continue
        spread_s = start_s - min(it["began"] for it in phases.values())
        returns = "{:.3f}, {:.3f}, {:.3f}".format(*np.percentile(ends_s, [50, 90, 100]))
        click.echo(f"\n{name} at {start_s:.2f}: {len(hosts)} hosts began within {spread_s:.3f} s")
        click.echo(f"  half, 90% and all had returned after {returns} s")
        if errors:
            click.echo(f"  {len(errors)} failed: {errors[0][:300]}")
        if is_step:
            ends_s = np.array([_had_data_s(samples[it], phases[it]) for it in hosts]) - start_s
            had = "{:.3f}, {:.3f}, {:.3f}".format(*np.percentile(ends_s, [50, 90, 100]))
            label = " (a fallback)" * any(it.get("fallback", False) for it in phases.values())
            click.echo(f"  they had their data after {had} s{label}")
        if (most_s := np.percentile(ends_s, 90)) > 2 * np.diff(samples[hosts[0]][:, 0]).mean():
            edges_s = start_s + most_s, start_s
            spent = np.array(
                [np.subtract(*(_counters(samples[h], s) for s in edges_s)) for h in hosts]
            )
            speeds = np.array([rates[host] for host in hosts])
            click.echo(f"  up to the 90%: {_use(spent, speeds)}")
            for n in np.argsort(-ends_s)[:LAST_HOSTS]:
                port = f"{speeds[n] * 8 / 1e6:.0f} Mb/s"
                click.echo(f"  last, {hosts[n]} ({port}): {_use(spent[[n]], speeds[[n]])}")
    if steps_s:
        median_s, slowest_s, worst_s = np.percentile(steps_s, [50, 99, 100])
        click.echo(
            f"\n{len(steps_s)} good steps in {sum(steps_s):.2f} s: median {median_s:.3f} s, "
            f"slowest 1% {slowest_s:.3f} s, worst {worst_s:.3f} s"
        )


if __name__ == "__main__":
    main()
