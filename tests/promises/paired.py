"""Strike a sharded job with faults in pairs, and check that it keeps whatever state survives.

python -m tests.promises.paired run out/paired --faults 100 --seed 1

Each step is an all-to-all of random data that depends on the whole state, so every shard at every
step has one right value. A shard is lost only if both of its holders are killed in one episode,
with no step committed in between.
"""

from __future__ import annotations

import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import click
import numpy as np
from xxhash import xxh3_64_intdigest

import timeweave
from tests.recovery.scene import Rank, Scene, star

SIZE, SPARES, ELEMENTS, CHECKPOINT_EVERY, RUN_STEPS = 4, 2, 4096, 50, 150
KINDS = "kill", "kill", "pause", "pause", "cut", "drain", "drain", "kill-agent"
GAPS_S = 0, 0.3, 1, 4  # the longest, between the two faults of a pair
SETTLE_S = 120.0

Event = dict


def first_shard(rank: int) -> np.ndarray:
    return np.random.default_rng(rank).integers(1 << 64, size=(SIZE, ELEMENTS), dtype=np.uint64)


def sent(shard: np.ndarray, step: int) -> np.ndarray:
    return (shard ^ (shard >> np.uint64(29))) * np.uint64(2 * step + 3)


def undisturbed() -> Iterator[np.ndarray]:
    """All shards, at each step."""
    shards, step = np.array([first_shard(rank) for rank in range(SIZE)]), 0
    while True:
        yield shards
        shards, step = shards + sent(shards, step).swapaxes(0, 1), step + 1


def note(folder: Path, what: str, **fields: object) -> None:
    with (folder / f"{os.getpid()}.jsonl").open("a") as file:
        print(json.dumps({"what": what, "at": time.time(), **fields}), file=file)


def read(folder: Path) -> list[Event]:
    lines = (it for file in folder.glob("*.jsonl") for it in file.read_text().split("\n")[:-1])
    return sorted(map(json.loads, lines), key=lambda event: event["at"])


def train(rank: Rank, silence_s: float) -> None:
    """It makes one short run after another, until all ranks have seen the word to stop."""

    def show(what: str, generation: int = -1) -> None:
        digest, host = xxh3_64_intdigest(state["shard"]), os.environ["TIMEWEAVE_HOST"]
        place = {"host": host, "rank": state.rank, "generation": generation}
        note(rank.folder, what, step=state.step, digest=digest, **place)

    def compute(group: timeweave.Group, state: timeweave.State) -> tuple[np.ndarray, np.ndarray]:
        show("computes", group.generation)
        if state.step % CHECKPOINT_EVERY == 0:
            rank.put(f"shard {state.rank} at {state.step}", state["shard"].tolist())
        group.all_to_all(out := np.empty_like(state["shard"]), sent(state["shard"], state.step))
        group.all_reduce(stop := np.zeros(1, int), np.array([int(rank.has("stop"))]))
        if state.step % CHECKPOINT_EVERY == 0 and group.rank == 0:
            rank.put("checkpoint", state.step)
        time.sleep(0.1)
        return out, stop

    def apply(state: timeweave.State, update: tuple[np.ndarray, np.ndarray]) -> None:
        state["shard"] += update[0]
        state["stop"] = update[1]

    def restore(state: timeweave.State) -> int | None:
        if not rank.has("checkpoint"):
            return None
        step = rank.get("checkpoint")
        state["shard"] = np.array(rank.get(f"shard {state.rank} at {step}"), np.uint64)
        note(rank.folder, "loaded", step=step)
        return step

    state = timeweave.State({"stop": np.zeros(1, int)}, {"shard": first_shard(rank.id)})
    try:
        while not state["stop"]:
            steps = state.step + RUN_STEPS
            timeweave.run(state, compute, apply, steps, restore=restore, silence_s=silence_s)
        show("finished")
    except timeweave.TimeweaveError as error:
        is_told = isinstance(error, timeweave.JobEnded) and rank.has("stop")
        note(rank.folder, "told" if is_told else "raised", error=repr(error))


class Holders:
    """Whether a shard has been lost in this episode. Opposite hosts keep each other's copies."""

    def __init__(self) -> None:
        self.have_lost_a_shard = False
        self._hosts: dict[int, Event] = {}  # each rank's last step in its latest generation
        self._alone: dict[str, int] = {}  # hosts with only copies, and since which generation

    def note(self, event: Event) -> None:
        if event["what"] == "episode":
            self.have_lost_a_shard, self._alone = False, {}
        elif event["what"] == "computes":
            last, generation = self._hosts.get(event["rank"], event), event["generation"]
            if generation == last["generation"] and event["step"] > last["step"]:
                self._alone = {host: its for host, its in self._alone.items() if its >= generation}
            self._hosts[event["rank"]] = event if generation >= last["generation"] else last
        elif event["what"] == "fault" and event["kind"] == "kill":
            self.have_lost_a_shard |= event["host"] in self._alone
            ring = sorted(each["host"] for each in self._hosts.values())
            if event["host"] in ring:
                opposite = ring[ring.index(event["host"]) - SIZE // 2]
                self._alone[opposite] = max(each["generation"] for each in self._hosts.values())


def violations(events: list[Event]) -> Iterator[str]:
    right, model, holders = [], undisturbed(), Holders()
    latest = generation = 0
    for event in events:
        what, step = event["what"], event.get("step", 0)
        holders.note(event)
        if what in ("raised", "stuck"):
            yield f"a living job has stopped: {event}"
        elif what == "loaded":
            latest = step
            if not holders.have_lost_a_shard:
                yield f"it loaded its checkpoint while living processes held its state: {event}"
        elif what in ("computes", "finished"):
            while len(right) <= step:
                right.append([xxh3_64_intdigest(shard.tobytes()) for shard in next(model)])
            if event["digest"] != right[step][event["rank"]]:
                yield f"a shard differs from that of an undisturbed run: {event}"
            # A rank that has just woken may still be in an earlier generation.
            if event["generation"] >= generation:
                if step < latest - 1:
                    yield f"it went back from step {latest}: {event}"
                latest, generation = max(latest, step), event["generation"]
    if (finished := {e["rank"] for e in events if e["what"] == "finished"}) != set(range(SIZE)):
        yield f"only the ranks {sorted(finished)} finished"


def strike(scene: Scene, kind: str, host: str) -> Callable[[], object]:
    """Returns what undoes it."""

    def drain(*flags: str) -> None:
        command = [sys.executable, "-m", "timeweave", "drain", host, "--dir", scene.bed.folder]
        subprocess.run([*command, *flags], check=True, capture_output=True)

    note(scene.folder, "fault", kind=kind, host=host)
    if kind == "drain":
        drain()
        return lambda: drain("--undo")
    if kind == "kill-agent":
        os.kill(scene.agent(host), signal.SIGKILL)
        return lambda: scene.fault("restart-agent", host=host)
    if kind == "cut":
        number = scene.fault("cut-link", tail=host, head="switch")
    else:
        number = scene.fault(f"{kind}-host", host=host)
    return lambda: scene.bed.undo(number)


def settle(folder: Path, what: str = "computes", times: int = 4) -> list[str]:
    """Waits until every rank has done this so often. Returns their hosts, or none if stuck."""
    since = time.time()
    while time.time() < since + SETTLE_S:
        time.sleep(1)
        done = [e for e in read(folder) if e["what"] == what and e["at"] > since]
        counts = Counter(event["rank"] for event in done)
        if all(counts[rank] >= times for rank in range(SIZE)):
            return [host for _, host in sorted({e["rank"]: e["host"] for e in done}.items())]
    note(folder, "stuck")
    return []


def record(folder: Path, faults: int, seed: int, silence_s: float) -> None:
    """The second fault of a pair is mostly aimed at the host with the first one's copy."""
    draw = random.Random(seed)
    with star(folder, SIZE + SPARES) as scene:
        scene.launch(train, silence_s, spares=SPARES, rejoin=True)
        everybody = [host.name for host in scene.bed.topology.hosts]
        while (hosts := settle(folder)) and faults > 0:
            kinds, rank = draw.choices(KINDS, k=draw.choice([1, 2, 2, 2])), draw.randrange(SIZE)
            others = [host for host in everybody if host != hosts[rank]]
            second = draw.choice([hosts[rank - SIZE // 2]] * 2 * len(others) + others)
            note(folder, "episode", kinds=kinds)
            remedies, faults = [], faults - len(kinds)
            for kind, host in zip(kinds, (hosts[rank], second), strict=False):
                remedies.append(strike(scene, kind, host))
                time.sleep(draw.choice(GAPS_S) * draw.random())
            for remedy in draw.sample(remedies, len(remedies)):
                time.sleep(draw.uniform(0.5, silence_s + 4))
                remedy()
        scene.put("stop")
        if hosts:
            settle(folder, "finished", 1)


@click.command(help=__doc__)
@click.argument("action", type=click.Choice(["run", "check"]))
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@click.option("--faults", type=click.IntRange(1), default=100, help="At least.")
@click.option("--seed", default=1)
@click.option("--silence-s", default=2.0)
def main(action: str, folder: Path, faults: int, seed: int, silence_s: float) -> None:
    if action == "run":
        folder.mkdir(parents=True)
        record(folder.absolute(), faults, seed, silence_s)
    found = list(violations(events := read(folder)))
    kinds = Counter(event["kind"] for event in events if event["what"] == "fault")
    click.echo("\n".join([*found[:5], f"{len(found)} violations after {dict(kinds)}"]))
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
