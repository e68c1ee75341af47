"""Only a process that shows its launch's id is a replacement."""

import numpy as np
import pytest

import timeweave
from tests.client.simulation.programs import Program, staged


def admit_after_a_loss(founders_id, replace):
    """Rank 2's host dies, and `replace(stage, id)` starts a process for that rank."""

    def work(group):
        ids.append(group.launch_id)
        stage.sleep(5)
        return group._reform(admit=True).members

    with staged(6) as stage:
        ids = []
        first = stage.launch(work, range(3), launch_id=founders_id, admit=True)
        stage.kernel.run(1)
        stage.kill(2, first[2])
        other = replace(stage, ids[0])
        assert len(set(ids)) == 1
        return stage.results([*first[:2], other])


def rank_2(stage, host=5, **options):
    return Program(stage.cluster, lambda group: group.members, 2, 3, host, 60, **options)


@pytest.mark.parametrize("founders_id", ["", "id"], ids=["drawn", "chosen"])
@pytest.mark.parametrize("shown", ["", "another"])
def test_the_first_rank_of_a_second_launch_is_not_taken_for_a_replacement(founders_id, shown):
    *members, other = admit_after_a_loss(
        founders_id, lambda stage, _: rank_2(stage, launch_id=shown, admit=True)
    )
    assert members == [(0, 1)] * 2
    assert isinstance(other, timeweave.CollectiveError) and "TIMEWEAVE_LAUNCH_ID" in str(other)


@pytest.mark.parametrize("founders_id", ["", "id"], ids=["drawn", "chosen"])
def test_a_process_with_the_id_is_admitted_though_a_second_launch_claims_its_rank(founders_id):
    def replace(stage, launch_id):
        rank_2(stage, host=4, launch_id="", admit=True)
        return rank_2(stage, launch_id=launch_id, admit=True)

    assert admit_after_a_loss(founders_id, replace) == [(0, 1, 2)] * 3


def test_a_drawn_id_is_all_that_a_replacement_needs_to_find_its_launch():
    def replace(stage, launch_id):
        return rank_2(stage, launch_id=launch_id, admit=True, launch=None, job=None)

    assert admit_after_a_loss("", replace) == [(0, 1, 2)] * 3


def test_a_plain_connect_is_not_admitted_even_with_the_id():
    *members, other = admit_after_a_loss("id", lambda stage, its: rank_2(stage, launch_id=its))
    assert members == [(0, 1)] * 2 and "timeweave.run" in str(other)


def test_two_launches_that_start_together_under_one_name_are_not_mixed():
    def work(group):
        marks = np.zeros(2)
        with group:
            group.all_gather(marks, np.array([float(int(group.hosts[group.rank][1:]) // 2)]))
        return set(marks)

    with staged(4) as stage:
        programs = stage.launch(work, (0, 1)) + stage.launch(work, (2, 3))
        assert stage.results(programs) == [{0}, {0}, {1}, {1}]
