"""The manual's elastic loop under faults: all ranks' states stay equal, unless a bug is planted."""

import pytest

from tests.client.simulation import elastic
from tests.client.simulation.elastic import training
from tests.client.simulation.planting import nothing, planting
from tests.docs.pages import printed
from tests.simulation.job import Violation, require
from timeweave.client import calls, group, ledger, newcomer

TRIES = 25  # a crash falls between two ranks' returns only now and then


def crash_a_host_that_is_behind(job, away_s=0.0, when=lambda rank: True):
    def crash(first):
        job.crash_agent(job.hosts[(first.id + 1) % job.size], away_s)

    job.at_next_commit(crash, when)
    require(job.run(60, lambda: not job.on_apply), "it never came to that")


def agents_crash_as_steps_commit(shape="plain", away_s=0.0, **options):
    with training(shape, **options) as job:
        for _ in range(TRIES):
            crash_a_host_that_is_behind(job, away_s)
            job.make_steps(2)
        job.settle()


def a_background_call_counts_and_the_next_does_not():
    with training("metrics") as job:
        for _ in range(2 * TRIES):
            job.make_steps(1)
            job.run(elastic.STEP_S + 0.05 * job.kernel.random.random() - 0.05)
            job.crash_agent("h3", 0)
            job.make_steps(1)


def a_kept_start_is_used_after_a_reform():
    with training("kept start") as job:
        job.kill("h2", back_after_s=5)
        job.make_steps(3, within_s=30)


def a_rank_is_left_out_with_a_step_that_counts():
    agents_crash_as_steps_commit(away_s=5)


def a_rank_returns_after_many_reforms():
    with training(admit_every=1) as job, pytest.MonkeyPatch.context() as patch:
        patch.setattr("timeweave.control.groups.generations.REMEMBERED_GENERATIONS", 3)
        for _ in range(TRIES // 2):
            crash_a_host_that_is_behind(job, away_s=6)
            job.make_steps(2)


def a_second_host_fails_while_a_newcomer_gets_the_state():
    with training() as job:
        job.kill("h0", back_after_s=0.1)
        job.on_connect = lambda: job.crash_agent("h3", 0)
        job.make_steps(4)
        job.settle()


def a_launch_starts_again_and_then_reforms():
    with training("fresh") as job:
        job.relaunch()
        job.make_steps(101)
        job.settle()


def first_open_call_is_taken_for_raised(monkeypatch):
    def fail(self, calls, *arguments, real=ledger.Ledger.fail):
        real(self, calls, *arguments)
        for call in calls:
            self.note_raised(call.pending.step)

    monkeypatch.setattr(ledger.Ledger, "fail", fail)


def calls_stay_in_their_generation(monkeypatch):
    def follow(self, *arguments, real=calls.Calls.follow):
        if self._awaited or not hasattr(self, "_channel"):
            real(self, *arguments)

    monkeypatch.setattr(calls.Calls, "follow", follow)


def the_state_is_shared_first(monkeypatch):
    loop = printed("docs/client.md", "elastic.py")
    loop = loop.replace("            share_state(group, model)\n", "")
    loop = loop.replace("admit=True)\n", "admit=True)\n        share_state(group, model)\n")
    monkeypatch.setattr(elastic, "printed", lambda *_: loop)


def old_generations_are_forgotten(monkeypatch):
    monkeypatch.setattr("timeweave.control.groups.generations._unheard", lambda *_: {})
    monkeypatch.setattr(group, "Unknown", lambda _: require(False, "a verdict was forgotten"))


BUGS = {
    agents_crash_as_steps_commit: planting(
        ledger.Ledger, "settle", lambda self, _: self.fail([], True, True)
    ),
    a_background_call_counts_and_the_next_does_not: first_open_call_is_taken_for_raised,
    a_kept_start_is_used_after_a_reform: calls_stay_in_their_generation,
    a_rank_is_left_out_with_a_step_that_counts: the_state_is_shared_first,
    a_rank_returns_after_many_reforms: old_generations_are_forgotten,
    a_second_host_fails_while_a_newcomer_gets_the_state: planting(
        newcomer.Newcomer, "conditions", lambda *_: []
    ),
    a_launch_starts_again_and_then_reforms: planting(newcomer.Standing, "note", nothing),
}


@pytest.mark.parametrize("scenario", BUGS, ids=lambda each: each.__name__)
def test_the_states_stay_equal(scenario):
    scenario()


@pytest.mark.parametrize("scenario", BUGS, ids=lambda each: each.__name__)
def test_its_planted_bug_is_caught(scenario, monkeypatch):
    BUGS[scenario](monkeypatch)
    with pytest.raises(Violation):
        scenario()


@pytest.mark.parametrize("seed", range(8))
def test_a_random_story_keeps_the_states_equal(seed):
    elastic.run_story(seed)
