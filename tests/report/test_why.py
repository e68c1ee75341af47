"""`why`, `status` and the metrics name the culprit, from real agents through a real controller."""

import json
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from click.testing import CliRunner

from tests.client.ranks import Job, run_checked, star, succeed
from tests.waiting import eventually
from timeweave.cli import main
from timeweave.model.faults import Fault
from timeweave.testbed import api

pytestmark = pytest.mark.cluster


def command(bed, *words):
    result = CliRunner().invoke(main, [*words, "--dir", str(bed.folder)])
    return result.output


def main_cause(bed, *options):
    return json.loads(command(bed, "why", "--json", *options))["causes"][0]


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    with api.up(star(2, 2, 2), tmp_path_factory.mktemp("bed"), slowdown=1000, workers=2) as up:
        yield up


def test_a_rank_that_is_always_late_is_named(bed):
    def late(group):
        for _ in range(9):
            time.sleep(0.5 * (group.rank == 3))
            group.all_gather(np.empty(6), np.ones(1))

    with Job(bed, [2, 2, 2], name="late").groups() as groups:
        succeed(late, groups)
        cause = main_cause(bed, "--job", "late")
        assert cause["cause"] == "rank 3 on h1 called last" and cause["cost_s"] > 0.3
        assert "late: rank 3 of late on h1" in command(bed, "status")
    with bed.controllers() as controllers:
        metrics = controllers.call("GET", "/metrics", into=bytes).decode()
    assert 'timeweave_rank_late_steps{host="h1",name="late",rank="3"}' in metrics
    assert "the nearest are" in command(bed, "why", "--job", "late", "--step", "500")
    assert "lately stepped" in command(bed, "why", "--job", "other")


@pytest.mark.parametrize("pairs", [[[0, 1], [2, 3], [4, 5]], [[0, 3], [1, 4], [2, 5]]])
def test_a_wait_is_followed_back_to_the_rank_that_began_it(bed, pairs):
    def step(world):
        rails = [[0, 2], [1, 5], [3, 4]]
        groups = [group for ranks in pairs + rails if (group := world.subgroup(ranks))]
        for number in range(4):
            time.sleep(1.0 * (world.rank == 3 and number > 1))
            for group in (*groups, world):
                group.all_reduce(np.empty(1), np.ones(1))

    name = f"chain{pairs[0][1]}"
    with Job(bed, [2, 2, 2], name=name).groups() as groups:
        succeed(step, groups)
        assert main_cause(bed, "--job", name)["cause"].startswith("rank 3 on h1 called last")
    with bed.controllers() as controllers:
        ranks = controllers.call("GET", "/v1/status")["late_ranks"]
    assert {it["rank"] for it in ranks if it["job"] == name and it["late_s"] > 0.25} <= {3}


def test_the_rank_that_all_wait_for_is_named_while_they_wait(bed):
    def step(world):
        pair = world.subgroup([2, 5])
        world.barrier()
        if world.rank == 5:
            go.wait()
        for group in filter(None, [pair, world]):
            group.all_reduce(np.empty(1), np.ones(1))

    go, job = threading.Event(), Job(bed, [2, 2, 2], name="stuck", arrival_timeout_s=600)
    with job.groups() as groups, ThreadPoolExecutor() as threads:
        steps = threads.submit(succeed, step, groups)
        try:
            eventually(lambda: "of ranks 2, 5 on h[1-2]" in command(bed, "status"))
            said = command(bed, "why", "--job", "stuck")
        finally:
            go.set()
        steps.result()
    waits = [line for line in said.splitlines() if line.startswith("waiting now")]
    assert waits and all(line.endswith("for rank 5 on h2 to call") for line in waits)


def test_a_host_that_is_paused_in_a_step_is_named(bed):
    with Job(bed, [2, 2, 2], name="paused").groups() as groups:
        run_checked(groups, "all-to-all", 0, 2)
        bed.fault(Fault("pause-host", host="h2", duration_s=3.0))
        run_checked(groups, "all-to-all", 1, 2)
    why = json.loads(command(bed, "why", "--json", "--job", "paused", "--step", "1"))
    assert max(why["stalls"], key=why["stalls"].get) == "h2"
    assert "h2" in why["causes"][0]["cause"]


def test_a_slow_link_is_named_with_its_rate(bed):
    with Job(bed, [2, 2, 2], name="slowed").groups() as groups:

        def step(group):
            data = np.arange(6 * 40_000) * 6 + group.rank
            out = np.empty_like(data)
            group.all_to_all(out, data)
            assert (out.reshape(6, -1) % 6 == np.c_[:6]).all()

        def settles_near_a_fifth():
            """One step's estimate may be out, as when a bucket lets a burst through."""
            for _ in range(20):
                told = re.findall(r"(?:h0->switch|switch->h0) at (\d+)%", command(bed, "status"))
                if told and all(15 <= int(percent) <= 25 for percent in told):
                    return True
                succeed(step, groups)
            return False

        succeed(step, groups)
        fault = bed.fault(Fault("degrade-link", tail="h0", head="switch", factor=0.2))
        for _ in range(4):
            succeed(step, groups)
        cause, status = main_cause(bed, "--job", "slowed")["cause"], command(bed, "status")
        settled = settles_near_a_fifth()
        bed.undo(fault)
    assert "h0->switch at" in cause or "switch->h0 at" in cause
    assert "h0" in next(line for line in status.splitlines() if line.startswith("slow links"))
    assert settled, status


def test_a_host_that_loses_packets_is_named(bed):
    def step(group):
        data = np.random.default_rng(group.rank).random(6 * 100_000)
        group.all_to_all(np.empty_like(data), data)

    fault = bed.fault(Fault("lossy-link", tail="h1", head="switch", loss=0.05))
    with Job(bed, [2, 2, 2], name="lossy").groups() as groups:
        for _ in range(3):
            succeed(step, groups)
    bed.undo(fault)
    assert re.search(r"hosts that lost packets: .*h1 \(", command(bed, "why", "--job", "lossy"))
