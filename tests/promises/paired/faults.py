"""Runs the job on a testbed, through one episode of faults after another."""

from __future__ import annotations

import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tests.promises.paired.job import Log, train
from tests.recovery.scene import Scene, star
from timeweave.errors import TimeweaveError
from timeweave.model.faults import Fault

HOSTS, SPARES, SLOWDOWN = 4, 2, 8000
KINDS = "kill", "kill", "kill", "pause", "pause", "cut", "partition", "drain", "drain", "kill-agent"
OUTAGES = {
    "kill the leader": [Fault("kill-controller", controller="leader")],
    "wipe the leader": [Fault("kill-controller", controller="leader", disk="empty")],
    "pause the leader": [Fault("pause-controller", controller="leader")],
    "cut off the leader": [Fault("partition", controllers=("leader",))],
    "kill a majority": [Fault("kill-controller", controller=it) for it in ("leader", "follower")],
}
OUTAGE_SHARE = 0.4  # of the episodes
GAPS_S = 0, 0.3, 1, 4  # the longest, between two faults of an episode
SETTLE_S = 120.0
REFUSAL = "may have gone on alone"

Remedy = Callable[[], object]


def strike(scene: Scene, log: Log, kind: str, host: str) -> Remedy:
    log.note("fault", kind=kind, host=host)
    if kind == "drain":
        return drain(scene, host)
    if kind == "kill-agent":
        os.kill(scene.agent(host), signal.SIGKILL)
        return partial(scene.fault, "restart-agent", host=host)
    if kind == "cut":
        number = scene.fault("cut-link", tail=host, head="switch")
    elif kind == "partition":
        number = scene.fault("partition", hosts=(host,))
    else:
        number = scene.fault(f"{kind}-host", host=host)
    return partial(scene.bed.undo, number)


def drain(scene: Scene, host: str) -> Remedy:
    """As an operator would, it repeats a command that no controller has answered."""

    def ask(*flags: str) -> None:
        command = [sys.executable, "-m", "timeweave", "drain", host, "--dir", scene.bed.folder]
        for _ in range(3):
            if not (done := subprocess.run([*command, *flags], capture_output=True)).returncode:
                return
        raise TimeweaveError(f"a drain failed: {done.stderr.decode()}")

    ask()
    return partial(ask, "--undo")


def begin_outage(scene: Scene, log: Log, kind: str, for_s: float) -> None:
    """It ends by itself, so that no drain waits for it for ever."""
    log.note("outage", kind=kind, for_s=for_s)
    scene.bed.faults([replace(fault, duration_s=for_s) for fault in OUTAGES[kind]])


def settle(
    log: Log, size: int, relaunch: Remedy | None, what: str = "computes", times: int = 4
) -> list[str]:
    """Waits until every rank has done this so often. Returns their hosts, or none if stuck.

    It calls `relaunch` if the job has stood still all that time because its reform is refused.
    """
    since_s, counts, hosts, is_refused = time.monotonic(), Counter[int](), {}, False
    while time.monotonic() < since_s + SETTLE_S:
        time.sleep(0.2)
        for event in (each for each in log.read() if each["at"] > since_s):
            is_refused |= REFUSAL in event.get("text", "")
            if event["what"] == what:
                counts[event["rank"]] += 1
                hosts[event["rank"]] = event["host"]
        if all(counts[rank] >= times for rank in range(size)):
            return [hosts[rank] for rank in range(0, size, size // HOSTS)]
    if not (is_refused and relaunch):
        log.note("stuck")
        return []
    log.note("refused")
    relaunch()
    return settle(log, size, None)


def play_episode(
    scene: Scene, log: Log, draw: random.Random, hosts: list[str], longest_s: float
) -> int:
    """Returns its number of faults. The second is mostly aimed at the first one's other holder."""
    kinds, first = draw.choices(KINDS, k=draw.choice([1, 2, 2, 2])), draw.choice(hosts)
    others = [host.name for host in scene.bed.topology.hosts if host.name != first]
    opposite = sorted(hosts)[sorted(hosts).index(first) - HOSTS // 2]
    victims = first, draw.choice([opposite] * 2 * len(others) + others)
    blows = [partial(strike, scene, log, *it) for it in zip(kinds, victims, strict=False)]
    if draw.random() < OUTAGE_SHARE:
        outage = draw.choice(list(OUTAGES)), draw.uniform(1, 2 * longest_s)
        blows.insert(draw.randint(0, len(blows)), partial(begin_outage, scene, log, *outage))
    log.note("episode", kinds=kinds)
    remedies = []
    for blow in blows:
        remedies += filter(None, [blow()])
        time.sleep(draw.choice(GAPS_S) * draw.random())
    for remedy in draw.sample(remedies, len(remedies)):
        time.sleep(draw.uniform(0.5, longest_s))
        remedy()
        log.note("remedy")
    return len(kinds)


def await_nodes(scene: Scene) -> str:
    """Until no controller is harmed or behind. Returns an error's text if that fails."""

    def are_well() -> bool:
        now = bed.describe()
        return not now.crashed and len(now.unharmed_controllers) == 3 and bed.controllers_ready()

    try:
        (bed := scene.bed).wait_for(are_well, "the controllers")
    except TimeweaveError as error:
        return str(error)
    return ""


def record(folder: Path, faults: int, seed: str, silence_s: float, ranks_per_host: int = 1) -> None:
    """Leaves the record in `folder`, with the output of the ranks and the testbed's logs."""
    draw, log, size = random.Random(seed), Log(folder), HOSTS * ranks_per_host
    options = {"ranks": ranks_per_host, "controllers": 3, "slowdown": SLOWDOWN}
    with star(folder, HOSTS + SPARES, **options) as scene, (folder / "ranks.log").open("w") as out:
        launch = partial(scene.launch, train, silence_s, spares=SPARES, rejoin=True)

        def relaunch() -> None:
            launches[-1].kill()
            launches.append(launch(stdout=out, stderr=out))

        log.note("launch", size=size)
        launches = [launch(stdout=out, stderr=out)]
        while (hosts := settle(log, size, relaunch)) and faults > 0:
            faults -= play_episode(scene, log, draw, hosts, silence_s + 4)
            if error := await_nodes(scene):
                log.note("crashed", error=error)
                return
        scene.put("stop")
        if hosts:
            settle(log, size, None, "finished", 1)
