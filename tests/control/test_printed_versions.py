"""What a version stands for in a rollback, whose it is, and what a pin may not take from a job."""

import pytest

from benchmarks.clusters import leaf_spine
from tests.control.test_operator import apply
from tests.control.test_whole_jobs import (
    SIZE,
    pairs,
    script,
    sizes_of,
    submit,
    upload,
    versions_of,
)
from timeweave.remote.admin import GroupRequest, JobInfo, Rollback
from timeweave.remote.connection import Refused


def roll_back(service, version, job=""):
    return service.call("POST", "/v1/schedules/rollback", Rollback(version, job), into=JobInfo)


def test_a_printed_version_does_not_come_to_stand_for_replans(service):
    untouched = GroupRequest("all-to-all", (service.hosts[7],), size=SIZE)
    given = service.submit("train", groups=(untouched, *pairs(service, 8, 16)))
    spine = service.topology.switches[0].name
    service.command("drain", spine)
    replanned = service.settle()["train"]
    assert replanned.version == given.version and versions_of(replanned) != versions_of(given)
    with pytest.raises(Refused, match=spine):
        roll_back(service, given.version)
    service.command("drain", spine, "--undo")
    submit(service, 4)
    assert versions_of(roll_back(service, given.version)) == versions_of(given)


def test_another_job_gets_all_the_groups_of_a_printed_version(service):
    given = submit(service, 1, 2, 3)
    service.submit("plain", size=SIZE)
    for name in "new", "plain":
        assert versions_of(roll_back(service, given.version, name)) == versions_of(given)


def test_a_version_that_was_one_jobs_first_group_and_anothers_last(service):
    shared = GroupRequest("all-to-all", (service.hosts[7],), size=SIZE)
    service.submit("trial", groups=(*pairs(service, 4), shared))
    given = service.submit("train", groups=(shared, *pairs(service, 2, 3)))
    service.command("job", "remove", "train")
    with pytest.raises(Refused, match="train or trial"):
        roll_back(service, given.version)
    assert sizes_of(roll_back(service, given.version, "trial")) == [1, 4]

    service.command("job", "remove", "trial")
    job = roll_back(service, given.version)
    assert (job.name, versions_of(job)) == ("train", versions_of(given))
    service.submit("third", groups=(shared, *pairs(service, 8)))
    with pytest.raises(Refused, match="different groups"):
        roll_back(service, given.version, "new")


def test_a_file_for_the_first_group_stands_for_no_other(service):
    submit(service, 1, 1, 1)
    version = upload(service, (0, 8), 3).version
    submit(service, 2, 2)
    assert sizes_of(roll_back(service, version)) == [2, 3]


@pytest.mark.parametrize("before", ["nothing", "one call", "groups"])
def test_the_pin_of_a_part_does_not_end_an_accepted_submit(service, before):
    if before != "nothing":
        service.submit("train", size=SIZE, groups=pairs(service, 1, 1) * (before == "groups"))
    gates = script(service, 4, "hang")
    service.submit("train", size=4 * SIZE, wait=False)
    with pytest.raises(Refused, match="still being planned"):
        upload(service, (0, 8), 2)
    for gate in gates:
        gate.unlink()
    assert sizes_of(service.settle()["train"]) == [4]
    assert sizes_of(upload(service, (0, 8), 2)) == [2, 4]


def test_a_host_in_no_group_is_checked_like_any_other(service):
    hosts = tuple(service.hosts[n] for n in (0, 8, -1))
    version = submit(service, 1, hosts=hosts).version
    service.command("drain", hosts[-1])
    submit(service, 2, hosts=hosts)  # it may keep one
    submit(service, 4, hosts=hosts[:2])
    with pytest.raises(Refused, match="is drained"):
        submit(service, 1, hosts=hosts)
    with pytest.raises(Refused, match="is drained"):
        roll_back(service, version)
    service.command("drain", hosts[-1], "--undo")
    apply(service, leaf_spine(3, 4, 2))
    with pytest.raises(Refused, match=hosts[-1]):
        roll_back(service, version)


def test_a_rollback_undoes_a_submit_that_changed_no_schedule(service):
    submit(service, 4, 4)
    group = GroupRequest("all-to-all", (service.hosts[0],), size=SIZE)
    before, last = (service.submit("train", groups=(group,) * count) for count in (2, 3))
    assert versions_of(before) == versions_of(last)
    for _ in range(2):
        plans = service.command("schedule", "rollback", "train")["plans"]
        assert [(it["version"], it["copies"]) for it in plans] == [(before.version, 2)]


def test_a_version_that_two_submits_share_is_refused_once_the_job_is_back_on_the_first(service):
    alone = [GroupRequest("all-to-all", (host,), size=SIZE) for host in service.hosts[:3]]
    (shared,) = {service.submit("train", groups=tuple(alone[:n])).version for n in (2, 3)}
    service.command("schedule", "rollback", "train")
    with pytest.raises(Refused, match="different groups"):
        roll_back(service, shared)
