"""Long calls among troubles that pass. `python -m` tells many random stories.

Each has pauses, restarts and slow ports that heal, which must cost only time if the call has an
ample `timeout_s`. Half have the default and one fault that lasts, which is reported within 30 s.
"""

from __future__ import annotations

from functools import partial
from random import Random

from tests.simulation import history
from tests.simulation.job import ample_s, require
from tests.simulation.test_deadlines import cut_off, drop_large_packets, slow_down
from tests.simulation.timed import HOSTS, TimedJob

BLOCK_S = 1 << 16  # a step with such a block is planned for about 1 s


class LongCall(TimedJob):
    """Its second call has just begun to move. Times count from then."""

    def __init__(
        self,
        planned_s: float,
        seed: int = 1,
        steps: int = 1,
        queue_kib: int = 128,
        is_ample: bool = False,
    ) -> None:
        super().__init__(seed, int(planned_s * BLOCK_S))
        if is_ample:
            self.allow(steps * ample_s(planned_s))
        self.network.queue_bytes = queue_kib << 10
        self.step_count, self.skew_s, self.lingers = 1 + steps, 0.0, True
        for client in self.clients:
            client.tamper = lambda calls: [
                setattr(c, "leads", 0 < c.step < steps) or c for c in calls
            ]
        self.network.run(200, lambda: 1 in self.moved_s)
        self.began_s = self.network.now

    def at(self, after_s: float, fault, *arguments) -> None:
        self.network.at(self.began_s + after_s, partial(fault, self, *arguments))

    def pause(self, index: int, after_s: float, for_s: float) -> None:
        self.stall(index, self.began_s + after_s, for_s)

    def slow(self, index: int, after_s: float, for_s: float, factor: float) -> None:
        """What has entered a simulated queue keeps its old rate, so the queue is kept short."""
        network, queue_bytes = self.network, self.network.queue_bytes
        self.at(after_s, slow_down, index, factor)
        self.at(after_s, lambda _: setattr(network, "queue_bytes", 32 << 10))
        self.at(after_s + for_s, slow_down, index, 1)
        self.at(after_s + for_s, lambda _: setattr(network, "queue_bytes", queue_bytes))

    def roll(self, after_s: float, turns: int, gap_s: float, apart_s: float) -> None:
        """Each agent is asked to stop `apart_s` after the one before is back."""

        def turn(number: int) -> None:
            if number < turns and self.running:
                self.restart(number % HOSTS, self.network.now, gap_s)
                wait(number, self.hosts[number % HOSTS].incarnation)

        def wait(number: int, incarnation: int) -> None:
            is_back = self.hosts[number % HOSTS].incarnation != incarnation
            then = partial(turn, number + 1) if is_back else partial(wait, number, incarnation)
            self.network.at(self.network.now + (apart_s if is_back else 0.05), then)

        self.network.at(self.began_s + after_s, partial(turn, 0))

    def errors(self, within_s: float = 400) -> list[tuple[float, str]]:
        failed = self.run(self.began_s + within_s)
        require(not self.running, "a rank hangs")
        return sorted((client.failed_s - self.began_s, client.failure) for client in failed)


def pause_in_a_slowed_step(job: LongCall, random: Random, planned_s: float) -> str:
    """The step keeps to its limit, even if the pause holds up all of it."""
    for_s = random.uniform(1, 14.5)
    longest_s = min(0.7 * ample_s(planned_s) - for_s, 50)
    factor, at_s = planned_s / random.uniform(planned_s, longest_s), random.uniform(0, 32)
    job.at(0, slow_down, random.randrange(HOSTS), factor)
    job.pause(paused := random.randrange(HOSTS), at_s, for_s)
    return f"slowed to {factor:.2f}, h{paused} pauses at {at_s:.1f} for {for_s:.1f}"


def two_pauses(job: LongCall, random: Random, planned_s: float) -> str:
    first, second = random.randrange(HOSTS), random.randrange(HOSTS)
    at_s, for_s = random.uniform(0, planned_s), random.uniform(8, 14.5)
    then_s = at_s + for_s + random.uniform(0.5, planned_s + 0.5)
    longest_s = min(27 - for_s if planned_s > 2 else 27 - (then_s - at_s), 14.5)
    job.pause(first, at_s, for_s)
    job.pause(second, then_s, again_s := random.uniform(8, longest_s))
    story = f"h{first} pauses at {at_s:.1f} for {for_s:.1f}"
    return f"{story}, h{second} at {then_s:.1f} for {again_s:.1f}"


def pause_after_a_slow_port(job: LongCall, random: Random, planned_s: float) -> str:
    for_s, factor = random.uniform(3, 14), random.choice([0.02, 0.04])
    job.slow(slowed := random.randrange(HOSTS), 0, for_s, factor)
    at_s, pause_s = for_s + random.uniform(planned_s, 2 * planned_s + 1), random.uniform(5, 14.5)
    job.pause(paused := random.randrange(HOSTS), at_s, pause_s)
    return (
        f"h{slowed} at {factor} for {for_s:.1f}, h{paused} pauses at {at_s:.1f} for {pause_s:.1f}"
    )


def pause_after_a_restart(job: LongCall, random: Random, planned_s: float) -> str:
    gap_s, index = random.uniform(0.5, 18), random.randrange(HOSTS)
    job.restart(index, job.began_s + 0.1, gap_s)
    job.network.run(job.began_s + 60, lambda: job.membership.generation)
    after_s, for_s = random.uniform(1.6, 2 + planned_s), random.uniform(5, 14.5)
    job.stall(paused := random.randrange(HOSTS), job.network.now + after_s, for_s)
    return (
        f"h{index} restarts for {gap_s:.1f}, h{paused} pauses {after_s:.1f} later for {for_s:.1f}"
    )


def rolling_restart(job: LongCall, random: Random, planned_s: float) -> str:
    at_s, gap_s, apart_s = random.uniform(0, 8), random.uniform(0.1, 6), random.uniform(0, 4)
    job.roll(at_s, 12, gap_s, apart_s)
    return f"restarts from {at_s:.1f}, each for {gap_s:.1f}, {apart_s:.1f} apart"


def crawl(job: TimedJob, index: int) -> None:
    slow_down(job, index, 0.02)


PASSING = pause_in_a_slowed_step, two_pauses, pause_after_a_slow_port, pause_after_a_restart
LASTING = crawl, cut_off, drop_large_packets


def run_healing(seed: int) -> str:
    """How it ended. Raises Violation if a promise breaks."""
    random = Random(f"healing {seed}")
    planned_s, fault = random.choice([1, 2, 4, 6]), random.choice([None] * 3 + [*LASTING])
    steps, queue_kib = random.choice([1, 2]), random.choice([128, 256])
    job = LongCall(planned_s, seed, steps, queue_kib, is_ample=not fault)
    troubles = rolling_restart if fault else random.choice([*PASSING, rolling_restart])
    story = f"planned for {planned_s} s, {job.step_count - 1} steps, queues of {queue_kib} KiB, "
    if fault:
        job.at(0, fault, victim := random.randrange(HOSTS))
        story += f"{fault.__name__} on h{victim}, "
    story += troubles(job, random, planned_s)
    if not (errors := job.errors()):
        return "completed"
    require(fault, f"nothing harmed the call: {story}: {errors[0]}")
    require(errors[-1][0] <= 30, f"a failure came late: {story}: {errors[-1]}")
    return "failed in time"


if __name__ == "__main__":
    history.main(run_healing)
