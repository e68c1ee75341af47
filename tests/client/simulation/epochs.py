"""A sharded job of short runs, whose ranks change their state between them while faults strike.

`python -m tests.client.simulation.epochs N [FIRST]` runs many random stories.
"""

from __future__ import annotations

from random import Random

import numpy as np

import timeweave
from tests.client.simulation import story
from tests.client.simulation.programs import Script, keywords, staged
from tests.client.simulation.refusals import raise_if_refused
from tests.simulation.job import require

RANKS, RUN_STEPS = 3, 3
FAULTS = "kill", "kill", "exit", "freeze", "crash", "drain"


def run_story(seed: int, faults: tuple[str, ...] = FAULTS, amount: int = 1000) -> None:
    """One fault at a time, so it must end with every change made once."""
    random = Random(f"epochs {seed}")
    spares, rest_s = random.choice([0, 1, 1, 2]), random.choice([0, 0.3, 3, 10])
    size, reached = RANKS + spares, [0]

    def compute(group, state):
        right = state.step + amount * (state.rank + 1) * (state.step // RUN_STEPS)
        require(state["own"] == right, f"rank {state.rank} has {state['own']}, not {right}")
        require(state["epoch"] == state.step // RUN_STEPS, "a replicated change was not made once")
        stage.sleep(0.2)
        group.barrier()

    def apply(state, _):
        state["own"] += 1
        reached.append(state.step)

    def main(rank):
        state = timeweave.State({"epoch": np.zeros(1, int)}, {"own": np.zeros(1, int)})
        given = keywords(cluster, rank, size, rank) | {"spares": spares}
        while True:
            timeweave.run(state, compute, apply, state.step + RUN_STEPS, **given)
            if state.rank >= 0:
                stage.sleep(rest_s * random.random())
                if amount:
                    state["own"] += amount * (state.rank + 1)
                state["epoch"] += 1

    def start(rank):
        scripts[rank] = Script(cluster, lambda: main(rank))

    def strike(kind, rank, for_s):
        script, agent = scripts[rank], cluster.agents[host := f"h{rank}"]
        undone = {
            "kill": [(script.die, lambda: start(rank))],
            "crash": [(agent.die, lambda: cluster.start_agent(host))],
            "freeze": [(script.freeze, script.thaw), (agent.freeze, agent.thaw)],
            "drain": [(lambda: cluster.drained.add(host), cluster.drained.clear)],
        }
        undone |= {"exit": undone["kill"], "kill": undone["kill"] + undone["crash"]}
        for fault, remedy in undone[kind]:
            fault()
            cluster.world.after(for_s, remedy)
        stage.kernel.run(for_s)

    def make_steps():
        due = reached[-1] + 2 * RUN_STEPS
        has_gone_on = stage.kernel.run(120, lambda: reached[-1] >= due)
        ends = [each.result for each in scripts.values() if each.ended]
        if len(ends) >= RANKS:
            raise_if_refused(ends)
        require(has_gone_on and not ends, f"the job hangs, or a process has given up: {ends}")

    with staged(size, seed) as stage:
        cluster, scripts = stage.cluster, {}
        for rank in range(size):
            start(rank)
        for _ in range(3):
            make_steps()
            stage.kernel.run(random.random() * (1 + rest_s))
            strike(random.choice(faults), random.randrange(size), random.choice([0.5, 5, 40]))
        make_steps()


if __name__ == "__main__":
    story.main(run_story)
