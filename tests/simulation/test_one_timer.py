"""A short call ends within 30 s of all ranks' making it, whatever happens meanwhile."""

from __future__ import annotations

from functools import partial
from random import Random

import pytest

from tests.simulation import history
from tests.simulation.healing import BLOCK_S, LongCall
from tests.simulation.job import require
from tests.simulation.test_deadlines import cut_off, drop_large_packets, slow_down
from tests.simulation.timed import FAULT_S, HOSTS, TimedClient, TimedJob


class ClockedClient(TimedClient):
    """Notes when it makes each call, and when that ends."""

    def _call(self) -> None:
        if not self.is_late and not self.has_calls:
            self.job.made_s.setdefault(self.number, {})[self] = self.job.network.now
        super()._call()

    def committed(self, number: int, *_: object) -> None:
        if self in self.job.running:
            self.job.ended_s[number] = self.job.network.now
        super().committed(number)


class ClockedJob(TimedJob):
    def __init__(self, *arguments) -> None:
        self.made_s: dict[int, dict[TimedClient, float]] = {}
        self.ended_s: dict[int, float] = {}
        super().__init__(*arguments)

    def make_client(self, host, ranks) -> ClockedClient:
        return ClockedClient(self, host, ranks)

    def longest_call_s(self, until_s: float) -> float:
        """From its last rank's call to its last rank's return or error."""
        for client in self.run(until_s):
            self.ended_s[client.number] = max(self.ended_s.get(client.number, 0), client.failed_s)
        for client in self.running:
            self.ended_s[client.number] = until_s
        made = {step: made_s for step, made_s in self.made_s.items() if len(made_s) == HOSTS}
        return max(self.ended_s.get(step, 0) - max(it.values()) for step, it in made.items())

    def between(self, from_s: float, for_s: float, fault, index: int) -> None:
        def heal() -> None:
            slow_down(self, index, 1)
            self.network.largest[2 * index + 1] = largest

        largest = self.network.largest[2 * index + 1]
        self.network.at(from_s, partial(fault, self, index))
        self.network.at(from_s + for_s, heal)


@pytest.mark.parametrize("victim", [0, 3])
@pytest.mark.parametrize("up_s", [0.2, 0.6, 1.0])
def test_a_cable_that_flaps_before_it_dies_does_not_put_off_the_error(victim, up_s):
    job = ClockedJob(1, int(1.3 * BLOCK_S))
    job.network.run(FAULT_S + 5, lambda: 9 in job.ended_s)
    job.between(job.network.now, 14, cut_off, victim)
    job.network.at(job.network.now + 14 + up_s, partial(cut_off, job, victim))
    assert 20 < job.longest_call_s(FAULT_S + 70) < 30
    assert not job.running


def test_a_long_wait_for_a_late_rank_leaves_a_call_time_for_a_pause():
    job, late = (job := TimedJob()), job.clients[4]
    job.network.at(FAULT_S, partial(setattr, late, "is_late", True))
    job.network.at(FAULT_S + 100, partial(setattr, late, "is_late", False))
    job.network.at(FAULT_S + 100, late._call)
    job.stall(2, FAULT_S + 99.9, 14.9)
    assert not job.run(FAULT_S + 140)


@pytest.mark.parametrize(("first", "second"), [(0, 4), (4, 0)])
@pytest.mark.parametrize("apart_s", [2, 3])
def test_two_pauses_while_a_rank_is_late_cost_only_time(first, second, apart_s):
    job, late = (job := TimedJob()), job.clients[4]
    job.network.at(FAULT_S, partial(setattr, late, "is_late", True))
    job.network.at(FAULT_S + 45, partial(setattr, late, "is_late", False))
    job.network.at(FAULT_S + 45, late._call)
    job.stall(first, FAULT_S + 4, 14)
    job.stall(second, FAULT_S + 18 + apart_s, 14)
    assert [each.failure for each in job.run(FAULT_S + 60)] == []


@pytest.mark.parametrize("late", [0, 4])
@pytest.mark.parametrize("apart_s", [0, 0.3])
def test_restarts_with_no_gap_fail_no_call_that_waits_for_a_late_rank(late, apart_s):
    job = LongCall(0.01)
    job.step_count, job.clients[late].is_late = 1 << 30, True
    job.roll(1, 20, 3, apart_s)
    assert not job.run(job.began_s + 100)
    assert job.membership.generation >= 15


def run_turmoil(seed: int) -> str:
    """Short faults of every kind follow each other, with hardly a gap."""
    random = Random(f"turmoil {seed}")
    job, at_s = ClockedJob(seed, int(random.uniform(0.1, 1.3) * BLOCK_S)), 4.0
    while at_s < 60:
        index, for_s = random.randrange(HOSTS), random.uniform(2, 15)
        fault = random.choice([cut_off, slow_down, drop_large_packets, "stall", "restart"])
        if fault in ("stall", "restart"):
            getattr(job, fault)(index, at_s, for_s)
        else:
            job.between(at_s, for_s, fault, index)
        at_s += for_s + random.uniform(-1, 1)
    longest_s = job.longest_call_s(80)
    require(longest_s < 30, f"a call was open for {longest_s:.1f} s")
    return "completed" if job.running else "failed in time"


@pytest.mark.parametrize("seed", range(30))
def test_no_run_of_short_faults_keeps_a_call_open(seed):
    run_turmoil(seed)


if __name__ == "__main__":
    history.main(run_turmoil)
