"""Steps and messages in doubt, in nested groups whose ranks reform any of them in any order.

Whoever is told whether one counts must be told the same.
`python -m tests.client.simulation.nested N [FIRST]` runs many random stories.
"""

from __future__ import annotations

import contextlib
from math import inf
from random import Random
from unittest.mock import patch

import numpy as np

from tests.client.simulation import story
from tests.client.simulation.programs import Stage, staged
from tests.simulation.job import require
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.agent import clients

CALL_S, HEALS_S = 5, 100
TURNS_S = 0, 0, 110, 220, 330  # at which a rank may begin a reform


class Doubt:
    """Only the `told` hosts hear that a step has committed, and they are then cut off.

    The step is the innermost group's. `turns[rank]` has a time and a depth for each reform.
    """

    def __init__(self, stage: Stage, told: set[str], turns, depth: int, **options) -> None:
        self.stage, self.told, self.turns, self.depth = stage, told, turns, depth
        self.options, self.start_s = options, stage.kernel.now()
        self.verdicts: list[tuple[int, int, bool]] = []  # with the rank, and the depth that said so

    def _sleep_until(self, at_s: float) -> None:
        self.stage.sleep(max(self.start_s + at_s - self.stage.kernel.now(), 0))

    def _work(self, group) -> None:
        me, groups, buffer = group.rank, [group], np.ones(1)
        for _ in range(self.depth):
            groups.append(groups[-1].subgroup(range(group.size)))
            groups[-1].barrier()
        self._sleep_until(CALL_S)
        try:
            groups[-1].all_reduce(buffer, buffer)
            self.verdicts.append((me, -1, True))
            error = None
        except CollectiveError as raised:
            error = raised
            if not isinstance(error, OutcomeUnknown):
                self.verdicts.append((me, -1, False))
        for at_s, depth in self.turns[me]:
            self._sleep_until(at_s)
            with contextlib.suppress(CollectiveError):
                groups[depth]._reform(**self.options)
            with contextlib.suppress(OutcomeUnknown):  # until a reform has settled it
                if isinstance(error, OutcomeUnknown):
                    self.verdicts.append((me, depth, counts := error.result is not None))
                    require(not counts or error.result[0] == len(self.turns), "a wrong result")
            require(not error or buffer[0] == 1, "its input was overwritten")

    def run(self, disturb=lambda: None) -> list[tuple[int, int, bool]]:
        stage, real = self.stage, clients.Connection.decided

        def decided(client, step) -> bool:
            if (host := client._node.site.host) not in self.told:
                return False
            stage.cluster.agents[host].cut_s = stage.kernel.now()
            return real(client, step)

        def heal() -> None:
            for agent in stage.cluster.agents.values():
                agent.cut_s = inf

        least = self.options.get("min_size", 0)
        programs = stage.launch(self._work, range(len(self.turns)), timeout_s=20, min_size=least)
        stage.kernel.run(CALL_S - 1)
        stage.cluster.world.after(HEALS_S, heal)
        disturb()
        with patch.object(clients.Connection, "decided", decided):
            stage.kernel.run(2)
            stage.cluster.agents[f"h{len(programs) - 1}"].cut_s = stage.kernel.now()
            stage.results(programs, within_s=1000)
        require(len({each[2] for each in self.verdicts}) < 2, f"two verdicts: {self.verdicts}")
        return self.verdicts


def run_story(seed: int) -> list[tuple[int, int, bool]]:
    random = Random(f"nested {seed}")
    size, depth = random.choice([2, 4, 4, 5]), random.randint(1, 2)
    told = {f"h{host}" for host in random.sample(range(size), max(1, size // 2 - seed % 2))}
    levels = [random.randint(0, depth) for _ in TURNS_S]

    def turns(rank: int) -> list[tuple[float, int]]:
        first = random.choice([1, 2]) if f"h{rank}" in told else 0
        return [
            (at_s, level if random.random() < 0.8 else random.randint(0, depth))
            for at_s, level in list(zip(TURNS_S, levels, strict=True))[first + bool(first) :]
            if random.random() < 0.85
        ]

    def change_leaders() -> None:
        for at_s in TURNS_S[1:]:
            if random.random() < 0.5:
                fault = random.choice([stage.cluster.kill_leader, stage.cluster.cut_off_leader])
                stage.cluster.world.after(at_s + 40 * random.random(), fault)

    with staged(size, seed) as stage:
        options = {"admit": random.random() < 0.5, "min_size": random.choice([0, 0, 1])}
        plans = [turns(rank) for rank in range(size)]
        return Doubt(stage, told, plans, depth, **options).run(change_leaders)


if __name__ == "__main__":
    story.main(run_story)
