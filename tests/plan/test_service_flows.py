"""The flow that the service finds for a job's groups, beside that of `plan`."""

import json

import pytest

from benchmarks import fabrics
from timeweave.model.workload_file import load_calls
from timeweave.plan.forest.groups import GroupCall, plan_groups
from timeweave.plan.mix.planner import plan_mix
from timeweave.plan.options import Options


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="agents get no outside relays")
def test_the_services_flow_on_a_dragonfly_is_nearly_as_quick_as_plans(tmp_path):
    topology = fabrics.dragonfly(8, 4, 4)
    (tmp_path / "workload.json").write_text(json.dumps(fabrics.training(topology, 8)))
    mix = load_calls(tmp_path, topology)
    calls = [GroupCall(it, 0, topology.relay_buffer[list(it.hosts)] // 2) for it in mix.workloads]
    schedules = plan_groups(calls, {}, Options(streamed=True)).schedules.values()
    fullest_s = (sum(each.link_bytes for each in schedules) / topology.rate).max()
    assert fullest_s < 1.1 * plan_mix(mix)[1].finish_s
