"""A job is all of its groups, and nothing that was acknowledged is dropped."""

import asyncio
import json
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import product

import pytest
from click.testing import CliRunner

from benchmarks.clusters import leaf_spine
from tests.control.test_operator import apply
from tests.waiting import eventually
from timeweave.cli import main
from timeweave.control import leader
from timeweave.control.api import server
from timeweave.control.planning import batches, needs, pins, versions
from timeweave.control.storage.files import LocalDisk
from timeweave.errors import TimeweaveError, Unavailable
from timeweave.model.schedule_file import encode_schedule
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.remote.admin import Collect, Drain, GroupRequest, JobInfo, JobRequest, Rollback
from timeweave.remote.connection import Refused
from timeweave.remote.messages import PlanKey
from timeweave.verify import verify

SIZE = 1 << 20


def pairs(service, *sizes):
    hosts = service.hosts
    return tuple(
        GroupRequest("all-to-all", (hosts[n], hosts[n + 8]), size=size * SIZE)
        for n, size in enumerate(sizes)
    )


def submit(service, *sizes, **fields):
    return service.submit("train", size=0, groups=pairs(service, *sizes), **fields)


def shown(service):
    return service.call("GET", "/v1/jobs/train", into=JobInfo)


def return_to(service, job):
    request = Rollback(job=job.name, to=job.revision)
    return service.call("POST", "/v1/schedules/rollback", request, into=JobInfo)


def versions_of(job):
    return {plan.version for plan in job.plans}


def sizes_of(job):
    return sorted(plan.size // SIZE for plan in job.plans)


def stored(service):
    return {entry["version"] for entry in service.command("schedule", "list")}


def script(service, size, action):
    return [service.script(it, size * SIZE, action) for it in ("plan", "plan_fallback")]


def upload(service, hosts, size, **limits):
    ranks = tuple(service.topology.hosts[host].ranks for host in hosts)
    schedule, _ = plan(
        Workload(service.topology, "all-to-all", hosts, ranks, size * SIZE, **limits)
    )
    return service.call("POST", "/v1/schedules?job=train", encode_schedule(schedule), into=JobInfo)


@pytest.mark.parametrize("joint_from", [4, 256])
@pytest.mark.parametrize("later", [(4, 4, 4, 4), (1, 4)], ids=["all differ", "the first stays"])
def test_a_rollback_returns_every_group(service, monkeypatch, later, joint_from):
    monkeypatch.setattr(batches, "JOINT_FROM_GROUPS", joint_from)
    submit(service, 1, 1, 1, 1)
    before = versions_of(service.settle()["train"])
    submit(service, *later)
    for _ in range(2):
        service.command("schedule", "rollback", "train")
        job = service.settle()["train"]
        assert sizes_of(job) == [1] * 4 and all(plan.pinned for plan in job.plans)
    assert before <= stored(service)


def test_a_revision_has_all_of_its_submits_groups(service):
    plain, first = service.submit("train", size=16 * SIZE), submit(service, 1, 1, 1)
    submit(service, 2, 2)
    submit(service, 4)
    for job in (first, first, plain):
        return_to(service, job)
        assert versions_of(service.settle()["train"]) == versions_of(job)


def test_every_group_returns_to_before_a_new_topology_and_its_pin_outlasts_another(service):
    first = submit(service, 1, 2, 3)
    service.settle()
    apply(service, leaf_spine(4, 4, 3))
    replanned = versions_of(service.settle()["train"])
    job = return_to(service, first)
    assert sizes_of(job) == [1, 2, 3] and not versions_of(job) & replanned
    apply(service, leaf_spine(5, 4, 3))
    eventually(lambda: not versions_of(shown(service)) & versions_of(job), timeout_s=60)
    eventually(lambda: all(plan.pinned for plan in shown(service).plans), timeout_s=60)


def test_pins_that_are_slow_to_verify_keep_no_group_on_the_old_wiring(service, monkeypatch):
    async def slowly(*arguments, carrying=pins.carrying):
        while is_slow:
            await asyncio.sleep(0.05)
        return await carrying(*arguments)

    return_to(service, submit(service, 1, 2, 3))
    pinned, is_slow = versions_of(shown(service)), True
    monkeypatch.setattr(pins, "carrying", slowly)
    monkeypatch.setattr(needs, "UNVERIFIED_PIN_S", 1.0)
    try:
        apply(service, leaf_spine(4, 4, 3))
        assert not any(it.current for it in shown(service).plans if it.version in pinned)
        eventually(lambda: not versions_of(shown(service)) & pinned, timeout_s=60)
    finally:
        is_slow = False
    eventually(lambda: all(plan.pinned for plan in shown(service).plans), timeout_s=60)


def test_one_groups_schedule_replaces_only_that_group(service):
    submit(service, 1, 1, 1)
    job = upload(service, (1, 9), 3)
    assert sizes_of(job) == [1, 1, 3]
    assert [plan.version for plan in job.plans if plan.pinned] == [job.version]
    with pytest.raises(Refused, match="has groups, but no all-to-all"):
        upload(service, (5, 6), 1)
    service.command("schedule", "rollback", "train")
    assert sizes_of(shown(service)) == [1, 1, 1]


def test_a_rollback_that_changes_only_idle_hosts_is_not_called_a_repeat(service):
    for count in 10, 12:
        submit(service, 1, 1, hosts=tuple(service.hosts[:count]))
    words = ["schedule", "rollback", "train", "--dir", service.state.path]
    said = [CliRunner().invoke(main, words).output for _ in range(2)]
    assert ["rolled back already" in it for it in said] == [False, True]


def test_collecting_treats_a_job_whole(service):
    submit(service, 1, 1, 1)
    service.settle()
    submit(service, 4, 4, 4)
    service.settle()
    listed = service.command("schedule", "list")
    olds = [it["version"] for it in listed if it["size"] == SIZE]
    service.command("schedule", "collect", *(set(olds) - {shown(service).previous}))
    assert "collected" in service.command("schedule", "rollback", "train", fails=True)
    assert sizes_of(shown(service)) == [4, 4, 4]

    given = versions_of(submit(service, 2, 2, 2))
    service.command("job", "remove", "train")
    assert service.command("schedule", "collect", *given, "--keep", 1) == {"collected": []}


def test_making_room_is_not_stopped_by_a_group_that_never_changes(service):
    given = [versions_of(submit(service, size, 1)) for size in (2, 4, 8, 16)]
    service.settle()
    collected = set(service.command("schedule", "collect", "--keep", 1)["collected"])
    assert set(given[0]) - set(given[3]) <= collected and collected.isdisjoint(given[2])
    service.command("schedule", "rollback", "train")
    assert sizes_of(shown(service)) == [1, 8]


def test_the_leader_deletes_no_version_that_a_submit_gave_out(service, monkeypatch):
    trims, trim = [], versions.Versions.trim

    async def counted(self):
        trims.append(await trim(self))

    monkeypatch.setattr(versions, "KEPT_REPLANS", (0, 0))
    monkeypatch.setattr(leader, "TRIM_EVERY_S", 1.0)
    given = set().union(*(versions_of(submit(service, n, n, n)) for n in (1, 2, 3)))
    monkeypatch.setattr(versions.Versions, "trim", counted)
    eventually(lambda: trims, timeout_s=60)
    assert given <= stored(service)


def test_a_submit_whose_other_groups_were_overtaken_fails(service):
    script(service, 2, "hang")
    with ThreadPoolExecutor(1) as thread:
        first = thread.submit(submit, service, 1, 2)
        eventually(lambda: service.status().jobs)
        submit(service, 1, 3)
        with pytest.raises(Refused, match="a later request"):
            first.result()


def test_a_further_try_of_a_refused_submit_is_refused(service, monkeypatch):
    """The first try's answer is lost."""
    submit(service, 1, 1)
    script(service, 2, "raise")
    statuses, status_of = [503], server._status_of
    monkeypatch.setattr(
        server, "_status_of", lambda e: statuses.pop() if statuses else status_of(e)
    )
    with pytest.raises(Refused, match="turned it down"):
        submit(service, 1, 2)


@pytest.mark.parametrize("refusals", [1, 6])
def test_an_accepted_request_outlives_later_ones_that_are_refused(service, refusals):
    service.call("POST", "/v1/drains", Drain(str(service.links_of(service.hosts[2])[0] // 2)))
    for link in service.links_of(service.hosts[2])[2::2]:
        service.call("POST", "/v1/drains", Drain(str(link // 2)))
    gates = [gate for size in range(1, 3 + refusals) for gate in script(service, size, "hang")]
    submit(service, 1, 2, wait=False)
    for size in range(3, 3 + refusals):
        submit(service, 1, 2, size, wait=False)
    for gate in gates:
        gate.unlink()
    job = service.settle()["train"]
    assert sizes_of(job) == [1, 2] and not job.pending


def test_an_accepted_request_outlives_a_full_disk(service, monkeypatch):
    async def full(self, name, data):
        await asyncio.sleep(0)
        raise Unavailable("No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(LocalDisk, "write", full)
        service.submit("train", size=SIZE, wait=False)
        with pytest.raises(Refused, match="No space left"):
            service.submit("train", size=SIZE, weight=3)
    job = service.settle()["train"]
    assert job.version and job.weight == 1


def test_dying_workers_only_delay_a_running_group_and_an_accepted_request(service):
    gates = script(service, 1, "die")
    root = service.root("other", service.hosts[:2], PlanKey("all-to-all", SIZE))
    root.sync()
    service.submit("train", size=SIZE, wait=False)
    eventually(lambda: service.solves().count(f"plan_fallback-{SIZE}") > 9, timeout_s=60)
    assert not root.sync().assignments[0].error
    for gate in gates:
        gate.unlink()
    assert root.next_version() and service.settle()["train"].version


def test_a_request_with_groups_needs_no_call_of_its_own(service, tmp_path):
    dispatch = {
        "collective": "dispatch",
        "tokens": 64,
        "token_bytes": 512,
        "experts": 64,
        "top_k": 2,
    }
    groups = [dispatch | {"hosts": service.hosts[:2]}]
    (tmp_path / "workload.json").write_text(json.dumps({"groups": groups}))
    assert service.command("job", "submit", "experts", tmp_path)["plans"][0]["experts"]
    assert service.call("PUT", "/v1/jobs/train", {"groups": pairs(service, 1)})["version"]


@pytest.mark.parametrize("seed", range(2))
def test_commands_that_race_never_split_a_job_or_end_the_term(service, monkeypatch, seed):
    def operate(draw):
        for _ in range(20):
            sizes, action, job = draw.choice(workloads), draw.randrange(8), shown(service)
            try:
                if action < 3:
                    job = submit(service, *sizes, wait=bool(action), avoid_links=(cable,))
                    assert job.pending or sizes_of(job) == sizes
                elif action < 5:
                    number = None if action == 4 else draw.randint(first, max(first, job.revision))
                    service.call("POST", "/v1/schedules/rollback", Rollback("", "train", number))
                elif action == 5:
                    apply(service, leaf_spine(draw.randint(4, 5), 4, draw.randint(2, 3)))
                elif action == 6:
                    service.call(
                        "POST", "/v1/drains", Drain(service.hosts[-1], draw.random() < 0.5)
                    )
                else:
                    service.call("POST", "/v1/schedules/collect", Collect(keep=draw.randrange(20)))
            except Refused as refusal:
                assert refusal.status in (400, 404, 409)
            job = shown(service)
            assert job.pending or sizes_of(job) in workloads

    def term():
        return service.call("GET", "/v1/ticket").partition(":")[0]

    monkeypatch.setattr(batches, "JOINT_FROM_GROUPS", 4 if seed % 2 else 256)
    workloads, before = [[1, 1, 1, 1], [1, 2], [1, 2, 2, 2, 2], [4, 4, 4]], term()
    cable = service.topology.links[-1].tail, service.topology.links[-1].head, 0
    first = submit(service, *workloads[0]).revision
    with ThreadPoolExecutor(3) as threads:
        list(threads.map(operate, (random.Random(3 * seed + n) for n in range(3))))
    assert all(plan.version for plan in service.settle()["train"].plans) and term() == before


@pytest.mark.parametrize("wait", [True, False])
def test_a_further_try_gets_the_first_answer_though_the_job_has_changed(service, monkeypatch, wait):
    async def answer_but_lose_the_first(entry, leader, request):
        if not entry.resumes:
            return await answer(entry, leader, request)
        answers.append(await answer(entry, leader, request))
        if len(answers) == 1:
            later = JobRequest("all-to-all", size=2 * SIZE)
            await leader.submits.submit("train", later, leader.changes.begin())
            raise Unavailable("lost")
        return answers[-1]

    answers, answer = [], server._answer
    monkeypatch.setattr(server, "_answer", answer_but_lose_the_first)
    assert submit(service, 1, 1, wait=wait) == answers[0]
    assert sizes_of(shown(service)) == [2]


def test_a_pin_returns_with_its_file(service, tmp_path):
    def is_pinned():
        with suppress(TimeweaveError):
            service.call("GET", f"/v1/schedules/{version}", into=bytes, timeout_s=0.2)
        return service.status().jobs[0].pinned

    version = upload(service, (0, 8), 1).version
    file = service.folder / "data/blobs" / version
    file.rename(tmp_path / version)
    eventually(lambda: not is_pinned(), timeout_s=60)
    service.settle()
    (tmp_path / version).rename(file)
    eventually(is_pinned, timeout_s=60)


def test_a_subgroups_pin_leaves_the_jobs_workload_and_limits(service):
    link = service.topology.links[service.links_of(service.hosts[0])[0] // 2]
    service.submit("train", size=SIZE, avoid_links=((link.tail, link.head, 0),))
    root = service.root("train", service.hosts[:2], PlanKey("all-to-all", 16 * SIZE))
    assert service.command("schedule", "rollback", root.next_version())["pinned"]
    service.roots.pop().leave()
    assert sizes_of(shown(service)) == [1, 16]
    with pytest.raises(Refused, match="avoid_links"):
        upload(service, (0, 9), 2)
    assert sizes_of(upload(service, (1, 9), 2)) == [1, 2]


def test_any_collective_on_a_jobs_hosts_is_published_for_that_job(service):
    version = service.submit("gone", "all-gather", size=SIZE).version
    file = service.call("GET", f"/v1/schedules/{version}", into=bytes)
    service.command("job", "remove", "gone")
    service.submit("train", size=SIZE)
    assert service.call("POST", "/v1/schedules", file)["name"] == "train"


def test_a_job_that_only_runs_can_be_shown_and_pinned_on_a_drained_host(service):
    for name in "a{b}", "train":
        version = service.root(name, service.hosts[:2], PlanKey("all-to-all", SIZE)).next_version()
        assert service.command("job", "show", name)["name"] == name
    service.command("drain", service.hosts[0])
    assert service.command("schedule", "rollback", "train", version)["pinned"]


def test_the_limits_of_a_file_for_the_first_group_are_not_the_jobs(service):
    hosts = tuple(service.hosts[n] for n in (0, 1, 4, 5))
    groups = tuple(GroupRequest("all-to-all", it, size=SIZE) for it in (hosts[:2], hosts[2:]))
    service.submit("train", size=0, hosts=hosts, groups=groups)
    ends = product(("leaf0a", "leaf0b"), ("spine0", "spine1"))
    uplinks = (link for pair in ends for link in service.links_of(*pair))
    upload(service, (0, 1), 1, avoid_links=tuple(sorted(uplinks)))
    assert service.root("train", hosts, PlanKey("all-gather", SIZE)).next_version(20)
    assert upload(service, (0, 4), 1).pinned


def test_groups_that_share_a_schedule_all_count_in_its_times(service):
    (alone,) = submit(service, 1).plans
    (shared,) = service.submit("train", size=0, groups=3 * pairs(service, 1)).plans
    one = verify(service.schedule(shared.version))
    assert shared.finish_s == pytest.approx(3 * one.finish_s)
    (bounds,) = service.call("GET", "/v1/jobs/train/bounds", into=JobInfo).plans
    assert (bounds.copies, bounds.bound_s) == (3, pytest.approx(3 * alone.bound_s, rel=0.05))
