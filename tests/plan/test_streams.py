"""Schedules for agents, whose sends start together, still count the cost of messages."""

from dataclasses import replace

import pytest

from tests.survey.test_survey import leaves
from timeweave.control.state.demands import demand_of
from timeweave.errors import InvalidSchedule
from timeweave.model.schedule_file import decode_schedule, encode_schedule
from timeweave.model.workload import Workload
from timeweave.plan import api
from timeweave.plan.options import Options
from timeweave.report.explanation import explain
from timeweave.verify import verify

COST_S = 1e-3


@pytest.fixture(scope="module", params=[8, 17], ids=["steady", "wide"])
def stored(request):
    hosts = tuple(range(16 * request.param))
    call = leaves(request.param, 16), "all-to-all", hosts, (1,) * len(hosts), len(hosts) << 16
    schedule, _ = api.plan(Workload(*call, message_cost_s=COST_S), Options(streamed=True))
    assert not schedule.send_start_ps.any()
    return decode_schedule(encode_schedule(schedule))


def test_explain_names_the_cost_and_promises_nothing_from_cables(stored):
    found = explain(stored, verify(stored))
    assert (found.limit, found.upgrades) == ("message cost", [])


def test_one_that_ends_before_its_messages_could_start_is_invalid(stored):
    with pytest.raises(InvalidSchedule, match=r"h\d+ cannot start its \d+ sends"):
        verify(replace(stored, send_end_ps=stored.send_end_ps // 2))


def test_its_workload_keeps_the_cost_when_planned_again_or_published(stored):
    assert api.plan(stored.workload)[1].finish_s >= (len(stored.workload.hosts) - 2) * COST_S
    assert demand_of(stored.workload)[0].message_cost_s == COST_S
