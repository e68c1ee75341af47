"""A sharded job whose faults come in twos and threes, of which at most one ends a process.

So living processes always hold a whole state, and the job may neither end nor load its checkpoint.
`python -m tests.client.simulation.paired N [FIRST]` runs many random stories.
"""

from __future__ import annotations

from functools import partial
from random import Random

from tests.client.simulation import story
from tests.client.simulation.sharded import sharded, strike
from tests.simulation.job import require
from timeweave.client.elastic.shards import choose_wards

DEADLY = "kill", "kill", "exit"
PASSING = "freeze", "freeze", "unplug", "crash", "drain", "drain"


def run_story(seed: int) -> None:
    random = Random(f"paired {seed}")
    shape = {"spares": random.choice([0, 1, 2, 2, 3]), "per_host": random.choice([1, 1, 2])}
    parts = random.choice([("own",), ("own",), ("paired",), ("own", "paired", "near")])

    def fault(kind: str) -> None:
        for_s = random.choice([30, 45] if kind == "unplug" else [0.5, 5, 25, 45])
        is_aimed = aims and random.random() < 0.8
        strike(job, kind, aims.pop() if is_aimed else random.choice(job.hosts), for_s)

    def episode(kinds: list[str]) -> None:
        fault(kinds.pop())
        if kinds and random.random() < 0.5:
            job.at_next(random.choice(["fetch", "fetch", "copy", "apply"]), partial(episode, kinds))
        elif kinds:
            job.cluster.world.after(
                random.choice([0, 0.3, 3, 21]) * random.random(), episode, kinds
            )

    with sharded(seed, random.choice([2, 4, 4, 5]), parts=parts, **shape) as job:
        for _ in range(2):
            kinds = [random.choice(DEADLY + DEADLY + PASSING)]
            kinds += random.choices(PASSING, k=random.choice([1, 1, 2]))
            random.shuffle(kinds)
            places = {rank: (int(host[1:]) % 2, host) for rank, host in enumerate(job.present)}
            pair = random.choice(list(choose_wards(list(places), places)[0].items()))
            aims = [job.present[rank] for rank in pair]  # the two holders of one shard
            job.run(random.random())
            job.at_next(random.choice(["now", "apply", "copy"]), partial(episode, kinds))
            job.make_steps(8)
            kinds[:] = ["restart"] * bool(kinds)
            job.triggers.clear()
            job.make_steps(4)
        require(not any(rank.end for rank in job.ranks), "a process has given up")


if __name__ == "__main__":
    story.main(run_story)
