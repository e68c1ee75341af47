"""A granted user submits and removes their own jobs, and touches nobody else's."""

import json

import pytest
from msgspec.structs import replace

from tests.control.granting import command, grant
from tests.control.test_credentials import status_of
from timeweave.control.planning import jobs
from timeweave.remote.admin import DEFAULT_JOB, JobRequest
from timeweave.remote.messages import PlanKey
from timeweave.remote.statedir import StateDir

SIZE = 1 << 20


@pytest.fixture
def ann(service, tmp_path):
    return grant(service.state, "ann", tmp_path / "ann")


@pytest.fixture
def workload(service, tmp_path):
    (folder := tmp_path / "workload").mkdir()
    keys = {"collective": "all-to-all", "size": SIZE, "hosts": service.hosts[:4]}
    (folder / "workload.json").write_text(json.dumps(keys))
    return folder


def launch(service, user, job):
    root = service.root(job, service.hosts[:4], PlanKey("all-to-all", SIZE))
    root._membership = replace(root._membership, group=f"[{user}]{root._membership.group}")
    root.sync()
    return root


def groups_by_job(service):
    return {name: job.groups for name, job in service.settle().items()}


def test_a_user_submits_lists_and_removes_a_job(service, ann, workload):
    command(ann, "job", "submit", "train", workload)
    assert "train (ann)" in command(ann, "job", "list")
    assert "submit" in command(ann, "job", "revisions", "train")
    command(ann, "job", "remove", "train")
    assert not service.settle()


@pytest.mark.parametrize("owner", ["bob", "the administrator"])
def test_anothers_job_can_be_neither_changed_nor_removed(service, ann, workload, tmp_path, owner):
    theirs = grant(service.state, "bob", tmp_path / "bob") if owner == "bob" else service.state
    command(theirs, "job", "submit", "train", workload)
    before = service.settle()
    for words in ("submit", "train", workload), ("remove", "train"):
        assert "does not belong to 'ann'" in command(ann, "job", *words, fails=True)
    assert service.settle() == before


def test_the_name_of_anothers_launch_and_the_default_job_cannot_be_taken(service, ann, workload):
    launch(service, "bob", "theirs")
    launch(service, "ann", "mine")
    for name in "theirs", DEFAULT_JOB:
        assert "does not belong" in command(ann, "job", "submit", name, workload, fails=True)
    assert "does not belong" in command(ann, "job", "remove", "theirs", fails=True)
    command(ann, "job", "submit", "mine", workload)
    assert groups_by_job(service) == {"theirs": 1, "mine": 1}


def test_a_users_job_serves_only_that_users_launches(service, ann, workload):
    command(ann, "job", "submit", "train", workload)
    for user in "ann", "anna":
        launch(service, user, "train")
        launch(service, user, DEFAULT_JOB)
    assert groups_by_job(service) == {"train": 2, "train~others": 1, DEFAULT_JOB: 1}


def test_only_the_administrator_raises_a_weight_and_the_job_stays_the_users(service, ann, workload):
    submit = "job", "submit", "train", workload
    assert "only the administrator" in command(ann, *submit, "--weight", 2, fails=True)
    command(ann, *submit, "--weight", 0.5)
    assert "belongs to 'ann'" in command(service.state, *submit, "--weight", 3)
    command(ann, *submit)
    assert ((job := service.settle()["train"]).owner, job.weight) == ("ann", 3)


@pytest.mark.parametrize("way", ["revision", "version", "planned again"])
def test_a_removed_job_that_is_rolled_back_is_its_owners_again(service, ann, workload, way):
    command(ann, "job", "submit", "train", workload)
    job = service.settle()["train"]
    command(ann, "job", "remove", "train")
    if way == "planned again":
        (service.folder / "data/blobs" / job.version).unlink()
    which = [job.version] if way == "version" else ["train", "--to", job.revision]
    command(service.state, "schedule", "rollback", *which)
    assert service.settle()["train"].owner == "ann"
    command(ann, "job", "submit", "train", workload)


def test_one_user_cannot_fill_the_table_of_jobs(service, ann, workload, monkeypatch):
    monkeypatch.setattr(jobs, "MAX_JOBS_A_USER", 1)
    for _ in range(2):
        command(ann, "job", "submit", "first", workload)
    assert "remove some" in command(ann, "job", "submit", "second", workload, fails=True)


def test_the_credential_of_one_launch_changes_no_job(service, ann, workload, tmp_path):
    command(ann, "job", "submit", "train", workload)
    folder = tmp_path / "launch"
    service.state.write_granted(service.state.new_token("ann", folder, "1"), folder)
    request = JobRequest("all-to-all", size=SIZE)
    assert status_of(StateDir(folder), "PUT", "/v1/jobs/other", request) == 403
    assert status_of(StateDir(folder), "DELETE", "/v1/jobs/train") == 403
