"""Short programs on the simulated cluster, with one process on each host."""

from __future__ import annotations

import contextlib
from itertools import count

import timeweave
from tests.client.entering import join_launch
from tests.client.simulation.cluster import Cluster, Freezable, simulated
from tests.simulation.job import require


class Script(Freezable):
    """What `main()` returns or raises is its `result`."""

    def __init__(self, cluster: Cluster, main) -> None:
        super().__init__(cluster.kernel)
        self.ended, self.result = False, None
        self.spawn(self._run, main)

    def _run(self, main) -> None:
        try:
            self.result = main()
        except timeweave.TimeweaveError as error:
            self.result = error
        self.ended = True


def keywords(cluster: Cluster, rank, size: int, host: int) -> dict:
    """For `connect` or `run`, with the id of the stage's first launch."""
    where = {"state_dir": cluster.state.path, "host": f"h{host}", "job": "default"}
    ranks = rank if isinstance(rank, tuple) else [rank]
    return where | {"launch": "launch", "launch_id": "id 0", "ranks": ranks, "size": size}


class Program(Script):
    """`work(group)` runs once it has connected. With `admit` it may be a replacement."""

    def __init__(
        self, cluster: Cluster, work, rank, size: int, host: int, timeout_s: float, **options
    ):
        options = keywords(cluster, rank, size, host) | {"admit": False} | options
        super().__init__(cluster, lambda: work(join_launch(timeout_s, **options)))


class Stage:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.kernel = cluster, cluster.kernel
        self.sleep = cluster.kernel.block.__call__  # hides its clock from `run`, as time.sleep does
        self._launch_ids = (f"id {number}" for number in count())

    def launch(self, work, hosts, timeout_s: float = 60.0, **options) -> list[Program]:
        options.setdefault("launch_id", next(self._launch_ids))
        size, places = len(hosts), enumerate(hosts)
        return [Program(self.cluster, work, i, size, at, timeout_s, **options) for i, at in places]

    def results(self, programs: list[Program], within_s: float = 200.0) -> list:
        ended = self.kernel.run(within_s, lambda: all(each.ended for each in programs))
        require(ended, f"no end in {within_s} s: {[each.result for each in programs]}")
        return [each.result for each in programs]

    def timed_results(self, programs: list[Program], due_s: float) -> tuple[list, bool]:
        """And whether they came within so long. Late ones must still come."""
        is_prompt = self.kernel.run(due_s, lambda: all(each.ended for each in programs))
        return self.results(programs, 700), is_prompt

    def kill(self, host: int, program: Program) -> None:
        program.die()
        self.cluster.agents[f"h{host}"].die()


@contextlib.contextmanager
def staged(hosts: int, seed: int = 0):
    with simulated(seed, hosts) as cluster:
        yield Stage(cluster)
