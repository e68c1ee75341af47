"""Stories that still go wrong."""

import contextlib

import numpy as np
import pytest

from tests.client.simulation import test_sharing
from tests.client.simulation.programs import Program, staged
from tests.simulation.job import Violation, require
from timeweave import CollectiveError


def still_open(reason: str):
    return pytest.mark.xfail(strict=True, raises=Violation, reason=reason)


@still_open("the client cannot see what a program applies")
def test_a_program_may_read_counted_first_and_apply_the_call_after_it_shares():
    def go_on(group, state, total, outcome):
        counted = outcome and outcome.counted
        group.broadcast(state)
        if counted:
            state += total[0], 1
        return tuple(state)

    with staged(test_sharing.SIZE) as stage:
        require(len(set(test_sharing.run(stage, (1,), go_on))) == 1, "the ranks' states differ")


@still_open("those calls look like steps that follow the sharing")
def test_a_rank_stays_a_newcomer_between_two_parts_of_the_state():
    def work(group):
        while not group.newcomers:
            stage.sleep(5)
            group.reform(admit=True)
        with contextlib.suppress(CollectiveError):
            group.broadcast(np.zeros(1))
            group.all_reduce(np.zeros(1), np.ones(1))
            if not group.rank:
                group.abort()
            group.all_reduce(np.zeros(1), np.ones(1))
            group.broadcast(np.zeros(1))
        return group.reform().newcomers

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(1)
        programs[2].die()
        programs[2] = Program(stage.cluster, work, 2, 3, 2, 60)
        require(stage.results(programs) == [(2,)] * 3, "it has half of the state")


@still_open("it sends all that a replacement would")
def test_the_first_rank_of_a_second_launch_is_not_taken_for_a_replacement():
    def work(group):
        stage.sleep(5)
        return group.reform(admit=True).members

    with staged(6) as stage:
        first = stage.launch(work, range(3))
        stage.kernel.run(1)
        stage.kill(2, first[2])
        Program(stage.cluster, lambda _: None, 2, 3, 5, 60)
        require(stage.results(first[:2]) == [(0, 1)] * 2, "it was admitted")
