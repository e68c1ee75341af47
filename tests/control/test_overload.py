"""Workers that die, hang, swell or fail: a request waits or gets a labelled fallback."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from click.testing import CliRunner

from benchmarks.clusters import whole_cluster, write
from timeweave.cli import main
from timeweave.control.planning import needs, submits
from timeweave.control.storage.blobs import LocalDisk
from timeweave.control.workers.pool import Pool
from timeweave.errors import Unavailable
from timeweave.protocol.slices import Slice
from timeweave.remote.admin import JobRequest
from timeweave.remote.connection import Refused
from timeweave.remote.messages import PlanKey
from timeweave.verify import verify

SIZE = 1 << 20


@pytest.fixture(autouse=True)
def prompt_retries(monkeypatch):
    monkeypatch.setattr(needs, "FIRST_RETRY_S", 0.5)


def test_identical_requests_share_one_solve(service):
    gate = service.script("plan", SIZE, "hang")
    with ThreadPoolExecutor(6) as threads:
        answers = [threads.submit(service.submit, f"j{i}", size=SIZE) for i in range(6)]
        while service.status().queue.unanswered < 6 or not service.solves():
            time.sleep(0.01)
        assert len(service.solves()) == 1
        gate.unlink()
    assert len({answer.result().version for answer in answers}) == 1
    assert len({job.version for job in service.settle().values()}) == 1
    assert len(service.solves()) <= 2  # and at most one more, for a sixth of the links


@pytest.mark.parametrize("fault", ["die", "kill-nursery"])
def test_a_dead_worker_loses_no_request(service, fault):
    service.script("plan", SIZE, fault, "run")
    assert not service.submit("a", size=SIZE).fallback
    assert service.solves() == [f"plan-{SIZE}"] * 2


@pytest.mark.parametrize("fault", ["raise", "swell", "die"])
def test_a_failed_solve_gives_a_fallback_that_is_upgraded_later(service, fault):
    script = service.script("plan", SIZE, fault)
    job = service.submit("a", size=SIZE)
    schedule = service.schedule(job.version)
    assert job.fallback and schedule.fallback and verify(schedule).ratio >= 1
    assert service.status().fallbacks == 1
    assert {"raise": "planted", "swell": "600 MiB", "die": "died"}[fault] in job.plans[0].error
    script.unlink()
    assert not service.settle()["a"].fallback


def test_a_fallback_is_labelled_by_every_command_and_in_the_slices_that_receipts_come_from(
    service, tmp_path
):
    service.script("plan", SIZE, "raise")
    folder = write(whole_cluster(service.topology, "all-to-all", SIZE), tmp_path / "workload")
    for words in (f"job submit a {folder}", "job list", "job show a", "schedule list"):
        result = CliRunner().invoke(main, [*words.split(), "--dir", service.state.path])
        assert result.exit_code == 0 and "fallback" in result.output, words
    path = f"/v1/schedules/{service.status().jobs[0].version}/slices/{service.hosts[0]}"
    assert Slice(service.call("GET", path, into=bytes)).summary.fallback


def test_a_solve_is_ended_at_its_time_limit(service, monkeypatch):
    run = Pool.run

    def run_briefly(pool, task, into, limit_s):
        return run(pool, task, into, limit_s if task.fallback else 0.3)

    monkeypatch.setattr(Pool, "run", run_briefly)
    service.script("plan", SIZE, "hang")
    job = service.submit("a", size=SIZE)
    assert job.fallback and "limit of 0.3 s" in job.plans[0].error


def test_a_group_gets_a_fallback_while_its_solve_hangs(service):
    gate = service.script("plan", SIZE, "hang")
    root = service.root("default", service.hosts, PlanKey("all-to-all", SIZE))
    assert service.schedule(root.next_version(timeout_s=15)).fallback
    gate.unlink()
    assert not service.schedule(root.next_version()).fallback


def test_a_reshape_that_cannot_be_planned_leaves_the_job_as_it_was(service):
    before = service.submit("a", size=SIZE)
    service.script("plan", 2 * SIZE, "raise")
    service.script("plan_fallback", 2 * SIZE, "raise")
    with pytest.raises(Refused, match="a planted bug"):
        service.submit("a", size=2 * SIZE, weight=5)
    assert service.settle()["a"] == before


def test_a_full_disk_refuses_the_publish(service, monkeypatch):
    async def full(self, name, data):
        await asyncio.sleep(0)
        raise Unavailable("No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(LocalDisk, "write", full)
        with pytest.raises(Refused, match=r"not published.*No space left"):
            service.submit("a", size=SIZE)
    assert service.status().versions == 0 and service.status().jobs == []


def test_the_queue_is_bounded(service, monkeypatch):
    monkeypatch.setattr(submits, "MAX_PENDING", 2)
    service.script("plan", SIZE, "hang")
    for name in "ab":
        assert service.submit(name, size=SIZE, wait=False).pending
    with pytest.raises(Unavailable, match="2 requests are already waiting"):
        service.call("PUT", "/v1/jobs/c", JobRequest("all-to-all", size=SIZE), timeout_s=1)
    assert [job.name for job in service.status().jobs] == ["a", "b"]
