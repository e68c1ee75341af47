"""`run` and the shrinking loop under faults: states stay equal, unless a bug is planted."""

from math import inf

import numpy as np
import pytest

from tests.client.simulation import elastic
from tests.client.simulation.elastic import training
from tests.client.simulation.planting import nothing, planting
from tests.simulation.job import Violation, require
from timeweave.client import group
from timeweave.client.collectives import calls
from timeweave.client.elastic import loop, recovery
from timeweave.client.session import joining, ledger
from timeweave.model.custody import Number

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


def so_they_do_in_a_loop_that_only_shrinks():
    agents_crash_as_steps_commit(shrinks=True)


def so_it_does_in_a_loop_that_only_shrinks():
    a_background_call_counts_and_the_next_does_not(shrinks=True)


def a_background_call_counts_and_the_next_does_not(**options):
    with training("metrics", **options) as job:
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
    with training() as job, pytest.MonkeyPatch.context() as patch:
        patch.setattr("timeweave.control.groups.membership.generations.REMEMBERED_GENERATIONS", 3)
        for _ in range(TRIES // 2):
            crash_a_host_that_is_behind(job, away_s=6)
            reform_while_one_is_away(job, times=4)
            job.make_steps(2)


def reform_while_one_is_away(job, times):
    require(job.run(6, lambda: any(r.group.size < job.size for r in job.ranks)), "none is left out")
    rank = next(each for each in job.ranks if each.group.size < job.size)
    for generation in range(rank.group.generation, rank.group.generation + times):
        rank.spawn(rank.group.abort)
        require(job.run(6, lambda old=generation: rank.group.generation > old), "it never reformed")
        require(rank.group.size < job.size, "it was back too soon")


def a_second_host_fails_while_a_newcomer_gets_the_state():
    for seed in range(6):
        with training(seed=seed) as job:
            job.kill("h0", back_after_s=0.1)
            job.on_copy = lambda job=job: job.crash_agent("h3", 0)
            job.make_steps(4)
            job.settle()
            assert not job.on_copy


def a_subgroup_is_kept_for_a_generation():
    with training("subgroup") as job:
        job.kill("h2", back_after_s=5)
        job.run(5.01)
        job.settle()
        kept = (each for rank in job.ranks for each in rank.group._subgroups)
        require(len([each for each in kept if not each._closed]) <= job.size, "old ones are open")


def a_host_comes_back_after_the_end():
    with training(steps=3) as job:
        job.kill("h1", back_after_s=30)
        job.run(31)
        job.finish()


def a_launch_starts_again_and_then_reforms():
    with training("fresh") as job:
        job.relaunch()
        job.make_steps(101)
        generation = job.ranks[0].group.generation
        job.crash_agent("h3", 0)
        job.settle()
        require(job.ranks[0].group.generation > generation, "it has not reformed")


def no_call_in_doubt_counts(monkeypatch):
    def settle(self, _, real=ledger.Ledger.settle):
        real(self, self.returned)

    monkeypatch.setattr(ledger.Ledger, "settle", settle)


def first_open_call_is_taken_for_raised(monkeypatch):
    def fail(self, calls, *arguments, real=ledger.Ledger.fail):
        real(self, calls, *arguments)
        for call in calls:
            self.note_raised(call.pending.number)

    monkeypatch.setattr(ledger.Ledger, "fail", fail)


def calls_stay_in_their_generation(monkeypatch):
    def follow(self, *arguments, real=calls.Calls.follow):
        if self._awaited or not hasattr(self, "_channel"):
            real(self, *arguments)

    monkeypatch.setattr(calls.Calls, "follow", follow)


def never_applied(monkeypatch):
    def next_generation(self, failure, real=loop.Loop._next_generation):
        real(self, failure)
        return -inf

    monkeypatch.setattr(loop.Loop, "_next_generation", next_generation)


def parts_are_numbered_first(monkeypatch):
    def copy(group, part, number, source_of, real=recovery._copy):
        try:
            real(group, part, number, source_of)
        finally:
            part.number = number if group.rank in source_of else part.number

    monkeypatch.setattr(recovery, "_copy", copy)


def any_call_that_counts_commits(monkeypatch):
    def step(self, compute, apply, real=loop.make_step):
        def fail(error):
            if (counted := loop.Loop.fail(self, error)) >= first and not has_computed:
                apply(self.state, np.zeros(4))
            return counted

        def computing(*arguments):
            has_computed.append(compute(*arguments))
            return has_computed[0]

        first, has_computed, self.fail = self.group._channel.ledger.numbered + 1, [], fail
        real(self, computing, apply)
        del self.fail

    monkeypatch.setattr(loop, "make_step", step)


def a_replacements_arrays_count(monkeypatch):
    def begin(self, group, state, *arguments, real=loop.Loop.__init__, **keywords):
        real(self, group, state, *arguments, **keywords)
        if not group._is_first:
            state.mark(Number(group.generation, 0))

    monkeypatch.setattr(loop.Loop, "__init__", begin)


BUGS = {
    agents_crash_as_steps_commit: never_applied,
    so_they_do_in_a_loop_that_only_shrinks: no_call_in_doubt_counts,
    a_background_call_counts_and_the_next_does_not: any_call_that_counts_commits,
    so_it_does_in_a_loop_that_only_shrinks: first_open_call_is_taken_for_raised,
    a_kept_start_is_used_after_a_reform: calls_stay_in_their_generation,
    a_rank_is_left_out_with_a_step_that_counts: planting(recovery, "_copy", nothing),
    a_rank_returns_after_many_reforms: planting(joining.Seat, "somebody_waits", lambda *_: False),
    a_second_host_fails_while_a_newcomer_gets_the_state: parts_are_numbered_first,
    a_subgroup_is_kept_for_a_generation: planting(group.Group, "_close_subgroups", nothing),
    a_host_comes_back_after_the_end: planting(joining.Seat, "announce_end", nothing),
    a_launch_starts_again_and_then_reforms: planting(recovery, "load", lambda *_: False),
}


@pytest.mark.parametrize("scenario", BUGS, ids=lambda each: each.__name__)
def test_the_states_stay_equal(scenario):
    scenario()


@pytest.mark.parametrize("scenario", BUGS, ids=lambda each: each.__name__)
def test_its_planted_bug_is_caught(scenario, monkeypatch):
    BUGS[scenario](monkeypatch)
    with pytest.raises(Violation):
        scenario()


@pytest.mark.parametrize("seed", [*range(8), 107, 158])
def test_a_random_story_keeps_the_states_equal(seed):
    elastic.run_story(seed)


@pytest.mark.parametrize("bug", [never_applied, a_replacements_arrays_count])
def test_random_stories_catch_a_planted_bug(bug, monkeypatch):
    bug(monkeypatch)
    with pytest.raises(Violation):
        for seed in range(40):
            elastic.run_story(seed)


@pytest.mark.parametrize("seed", range(12))
def test_a_fault_at_the_end_leaves_one_state(seed):
    elastic.end_story(seed)
