"""A call behind one port that slows for good. `python -m` tells many random stories.

It must finish, or fail on every rank, within its `timeout_s`. It must finish if that leaves room.
"""

from __future__ import annotations

from math import exp, log
from random import Random

from tests.simulation import history
from tests.simulation.default_timeout import require_the_rule
from tests.simulation.healing import LongCall
from tests.simulation.job import require
from tests.simulation.timed import HOSTS

INSIDE = 0.7  # of its timeout, at the port's bare rate


def slow_port(job: LongCall, index: int, ways: tuple[int, ...], factor: float) -> None:
    for way in ways:
        job.network.factor[2 * index + way] = factor


def run_crawling(seed: int, is_ample: bool = True) -> str:
    """How it ended. Raises Violation if a promise breaks."""
    random = Random(f"crawling {seed}")
    planned_s, steps = random.choice([1, 1, 2, 2, 3, 3, 6, 12]), random.choice([1, 2])
    job = LongCall(
        planned_s, seed, steps, queue_kib := random.choice([64, 256, 256, 1024]), is_ample
    )
    factor, at_s = exp(random.uniform(log(0.008), log(0.15))), random.uniform(0, steps * planned_s)
    slowed, ways = (
        random.choice([0, random.randrange(HOSTS)]),
        random.choice([(0, 1), (0, 1), (0,), (1,)]),
    )
    job.at(at_s, slow_port, slowed, ways, factor)
    story = (
        f"planned for {planned_s} s, {steps} steps, queues of {queue_kib} KiB, "
        f"h{slowed} {ways} at {factor:.3f} from {at_s:.1f}"
    )
    errors = job.errors(4000)
    require_the_rule(job)
    if not errors:
        return "completed"
    is_inside = steps * planned_s / factor < INSIDE * job.timeout_s
    require(not is_inside, f"a step failed inside its limit: {story}: {errors[0]}")
    return "failed in time"


if __name__ == "__main__":
    history.main(run_crawling)
