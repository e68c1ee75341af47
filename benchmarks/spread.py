"""One job of many real agents, spread over several machines.

Write a topology with `topology`, and start controllers on it. Run `machine` on each machine at
once, and stop processes or machines meanwhile. Then give all the machines' files to `report`.

A step is an all-to-all with new counts in each group of 32 hosts, which lie far apart, and then an
all-reduce among all hosts. Every byte is checked. The machines' wall clocks must agree.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import IO, NoReturn

import click

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from timeweave import Group, State, run  # loaded here, and not in each rank

GROUP_HOSTS, RACK_HOSTS, SPINES = 32, 16, 4
MEAN_BLOCK = 2048  # bytes for each pair
PATH = click.Path(path_type=Path)


def _block(step: int, sender: int, receiver: int) -> np.ndarray:
    rng = np.random.default_rng((step, sender, receiver))
    return np.frombuffer(rng.bytes(int(rng.integers(2 * MEAN_BLOCK))), np.uint8)


def _rank(number: int, size: int, folder: Path, start_s: float, steps: int, log: int) -> NoReturn:
    def say(event: str, began_s: float, text: str = "") -> None:
        os.write(log, json.dumps([event, began_s, time.time(), text[:200]]).encode() + b"\n")

    def begin(call: str, outcome: str = "") -> None:
        """End the rank's present wait, and name its next."""
        nonlocal doing, began_s
        if doing:
            say(f"failed {doing}" if outcome else doing, began_s, outcome)
        doing, began_s = call, time.time()

    def compute(group: Group, state: State) -> None:
        if group.generation not in subgroups:
            begin(f"subgroup {group.generation}")
            say(f"generation {group.generation}", began_s, f"{group.size} hosts")
            stride = -(-group.size // GROUP_HOSTS)
            subgroups[group.generation] = group.subgroup(
                range(group.rank % stride, group.size, stride)
            )
        begin("")
        near, name = subgroups[group.generation], f"{group.generation}.{state.step}"
        assert near is not None
        sent = [_block(state.step, near.rank, peer) for peer in range(near.size)]
        due = [_block(state.step, peer, near.rank) for peer in range(near.size)]
        out, total = np.empty(sum(map(len, due)), np.uint8), np.zeros(1, np.int64)
        begin(f"all-to-all {name}")
        near.all_to_all(out, np.concatenate(sent), [*map(len, due)], [*map(len, sent)])
        begin(f"all-reduce {name}")
        group.all_reduce(total, np.array([group.rank + state.step]))
        begin(f"commit {name}")
        if (out != np.concatenate(due)).any() or total != sum(
            range(group.size)
        ) + group.size * state.step:
            raise ValueError("WRONG BYTES")

    subgroups: dict[int, Group | None] = {}
    time.sleep(max(start_s - time.time(), 0))
    doing, began_s = "connect", time.time()
    try:
        run(
            State(replicated={}),
            compute,
            lambda state, result: begin(""),
            steps=steps,
            on_failure=lambda error: begin(f"reform {max(subgroups, default=0)}", str(error)),
            state_dir=folder,
            host=f"h{number}",
            ranks=[number],
            size=size,
            job="spread",
            launch=str(int(start_s)),
        )
    except Exception as error:
        doing = doing or "run"
        begin("", repr(error))
    os._exit(0)


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("hosts", type=int)
def topology(hosts: int) -> None:
    leaves = [f"leaf{rack}" for rack in range(-(-hosts // RACK_HOSTS))]
    spines = [f"spine{number}" for number in range(SPINES)]
    ports = [(f"h{number}", leaves[number // RACK_HOSTS], 0.1) for number in range(hosts)]
    trunks = [(leaf, spine, 0.4) for leaf in leaves for spine in spines]
    links = [{"from": a, "to": b, "gbps": gbps, "latency_us": 250} for a, b, gbps in ports + trunks]
    nodes = {"hosts": [it[0] for it in ports], "switches": leaves + spines}
    named = {key: [{"name": name} for name in names] for key, names in nodes.items()}
    click.echo(json.dumps(named | {"links": links, "routing": "ecmp"}))


@main.command()
@click.option("--dir", "folder", type=PATH, required=True, help="The cluster's folder.")
@click.option("--hosts", type=int, required=True, help="In the whole job.")
@click.option("--machines", type=int, required=True)
@click.option("--index", type=int, required=True, help="This machine's, from 0.")
@click.option(
    "--start", "start_s", type=float, required=True, help="When ranks connect: Unix time."
)
@click.option("--steps", default=30, show_default=True)
@click.option("--log", type=click.File("ab"), required=True, help="For the agents' logs.")
def machine(
    folder: Path, hosts: int, machines: int, index: int, start_s: float, steps: int, log: IO[bytes]
) -> None:
    """Run this machine's agents and ranks, and print what each rank saw."""
    # In order, the first machine would hold the roots of all groups.
    numbers = np.random.default_rng(0).permutation(hosts)[index::machines].tolist()
    agents, ranks = {}, []
    try:
        for slot, number in enumerate(numbers):
            words = ["--dir", folder, "--host", f"h{number}", "--cache", folder / f"cache{number}"]
            command = [sys.executable, "-m", "timeweave", "agent", f"--port={7421 + slot}", *words]
            agents[number] = subprocess.Popen(command, stderr=log)
            ranks.append(os.fork() or _rank(number, hosts, folder, start_s, steps, 1))
        for pid in ranks:
            os.waitpid(pid, 0)
        for name, number in ("the root", 0), ("another agent", hosts // 2):
            if not (agent := agents.get(number)):
                continue
            ticks = Path(f"/proc/{agent.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            rollup = Path(f"/proc/{agent.pid}/smaps_rollup").read_text().splitlines()
            kib = sum(int(row.split()[1]) for row in rollup if row.startswith("Private_"))
            used = f"{sum(map(int, ticks)) / os.sysconf('SC_CLK_TCK')} core-s, {kib >> 10} MiB"
            click.echo(json.dumps([name, start_s, time.time(), used]))
    finally:
        for agent in agents.values():
            agent.kill()


@main.command()
@click.argument("files", type=PATH, nargs=-1)
def report(files: tuple[Path, ...]) -> None:
    """For each event: how many ranks saw it, when, and how long it took.

    *Took* counts from when the last rank began it. *Longest* is the longest wait of any one rank.
    """
    events = defaultdict(list)
    for line in (line for file in files for line in file.read_text().splitlines()):
        event, *rest = json.loads(line)
        events[event].append(rest)
    start_s = min(began_s for rows in events.values() for began_s, _, _ in rows)
    click.echo(f"The ranks began to connect at {start_s:.0f}.")
    for event, rows in sorted(events.items(), key=lambda item: max(row[1] for row in item[1])):
        began_s, ended_s, texts = zip(*rows, strict=True)
        times = f"at {min(ended_s) - start_s:7.2f} to {max(ended_s) - start_s:7.2f} s"
        longest_s = max(row[1] - row[0] for row in rows)
        took = f"took {max(ended_s) - max(began_s):7.3f} s, longest {longest_s:7.3f} s"
        click.echo(f"{event:24} {len(rows):5} ranks, {times}, {took}  {texts[0]}")


if __name__ == "__main__":
    main()
