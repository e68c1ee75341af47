"""A fine grid does not keep `plan` from its time limit."""

import time

import pytest

from tests.survey.test_survey import leaves
from timeweave.model.workload import Workload
from timeweave.plan import api
from timeweave.plan.gather import timing
from timeweave.plan.options import Options


def planned(collective, limit_s):
    workload = Workload(leaves(4, 16), collective, tuple(range(64)), (1,) * 64, 1 << 26)
    options = Options(40, 200, None if limit_s is None else time.monotonic() + limit_s)
    schedule, verdict = api.plan(workload, options)
    assert (verdict.chunks, schedule.epochs) == (64 * 40, 200)
    return schedule.method, verdict.finish_s, options.cut_short.is_set()


@pytest.mark.parametrize("collective", ["all-gather", "reduce-scatter"])
@pytest.mark.parametrize("limit_s", [0, 2])
def test_a_first_flood_that_would_outlast_the_limit_is_given_up(collective, limit_s, monkeypatch):
    def slow(*arguments, flood=timing.flood):
        for _ in range(200):
            time.sleep(0.1 * (not arguments[-2][0]))
        return flood(*arguments)

    monkeypatch.setattr(timing, "flood", slow)
    method, _, was_cut_short = planned(collective, limit_s)
    assert method == "shallow trees" and was_cut_short


def test_a_limit_that_is_not_reached_changes_nothing():
    assert planned("all-gather", 600) == planned("all-gather", None)
