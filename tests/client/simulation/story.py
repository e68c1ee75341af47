"""A random story for each seed. `python -m tests.client.simulation.story N [FIRST]` runs many."""

from __future__ import annotations

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from math import inf
from random import Random

from tests.client.simulation.cluster import simulated
from tests.client.simulation.job import Job
from timeweave.machine import cores

HOSTS = 5
PRELUDES = "nothing", "half", "fresh", "message", "queued", "admit"
HARMLESS = "restart", "restart", "restart", "busy", "leader", "pause"
HARMFUL = "interrupt", "interrupt", "kill", "reboot", "exit", "freeze host", "freeze rank"
MAX_LOSSES = 2
POINTS = {"all_reduce": 150, "broadcast": 150, "send": 40, "recv": 40, "reform": 150}


def run_story(seed: int) -> list[tuple]:
    """What its ranks saw. Raises Violation if a promise breaks."""
    random = Random(f"story {seed}")

    def plan(step: int) -> tuple[str, int, float]:
        chance = Random(f"{seed} {step}")
        return chance.choice(PRELUDES), chance.randrange(HOSTS), chance.choice([0] * 7 + [1, 35])

    with simulated(seed, HOSTS) as cluster:
        job = Job(cluster, random.choice([HOSTS, HOSTS + 2]), plan)
        kinds = HARMLESS + HARMFUL * (seed % 3 > 0)
        try:
            job.make_steps(1)
            for _ in range(random.randint(2, 6)):
                job.run(random.choice([0.02, 0.6, 3, 8, 25]) * random.random())
                _strike(job, random.choice(kinds), random)
            job.run(35)
            job.make_steps(3, within_s=900)
        except Exception as error:
            error.add_note("\n".join([f"story {seed}", *map(str, job.log[-40:])]))
            raise
        return job.log


def _strike(job: Job, kind: str, random: Random) -> None:
    cluster, rank = job.cluster, random.choice(job.healthy)
    agent, term = cluster.agents[rank.host], cluster.term
    if agent.stopped or agent.door.stopping or rank.stopped:
        return
    job.log.append((round(job.kernel.now(), 3), kind, rank.id))
    if kind == "restart":
        cluster.restart_agent(rank.host, away_s=random.choice([0.05, 1, 2]))
    elif kind == "busy":
        job.keep_busy(rank, random.choice([3, 35]))
    elif kind == "pause":
        running = [each for each in job.on(rank.host) if each.frozen_s == inf]
        job.freeze([agent, *running], for_s=random.choice([0.5, 1.5]))
    elif kind == "leader":
        faults = cluster.kill_leader, cluster.cut_off_leader, cluster.pause_leader
        if not (term.stopped or term.cut_off):
            random.choice(faults)()
    elif kind == "interrupt":
        for call, points in POINTS.items():
            random.choice(job.healthy).interrupt = call, random.randrange(points)
    elif len({job.ranks[each].host for each in job.lost_s}) >= MAX_LOSSES:
        return
    elif kind in ("kill", "reboot"):
        job.kill(rank.host, random.choice([0.5, 5]) if kind == "reboot" else inf)
    elif kind == "exit":
        job.end(rank)
    else:
        job.freeze([rank] if kind == "freeze rank" else [agent, *job.on(rank.host)])


def _outcome(run, seed: int) -> str:
    try:
        run(seed)
    except Exception as error:
        return f"story {seed}: {error!r}"
    return ""


def main(run) -> None:
    stories, first = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 0
    with ProcessPoolExecutor(cores()) as pool:
        failures = list(
            filter(None, pool.map(partial(_outcome, run), range(first, first + stories)))
        )
    print(*failures, f"{len(failures)} of {stories} stories broke a promise", sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main(run_story)
