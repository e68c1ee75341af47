"""What a revision and a version each name, and what a pin may not take from a job."""

import pytest
from click.testing import CliRunner

from benchmarks.clusters import leaf_spine
from benchmarks.service import link_bytes
from tests.control.test_operator import apply
from tests.control.test_whole_jobs import (
    SIZE,
    pairs,
    return_to,
    script,
    sizes_of,
    submit,
    upload,
    versions_of,
)
from timeweave.cli import main
from timeweave.control.planning import versions
from timeweave.remote.admin import GroupRequest, JobInfo, Rollback
from timeweave.remote.connection import Refused


def roll_back(service, version, job="", alone=False):
    request = Rollback(version, job, alone=alone)
    return service.call("POST", "/v1/schedules/rollback", request, into=JobInfo)


def test_a_revision_is_planned_again_only_while_its_schedules_cannot_run(service):
    untouched = GroupRequest("all-to-all", (service.hosts[7],), size=SIZE)
    given = service.submit("train", groups=(untouched, *pairs(service, 8, 16)), weight=3)
    spine = service.topology.switches[0].name
    service.command("drain", spine)
    replanned = service.settle()["train"]
    assert replanned.revision == given.revision and versions_of(replanned) != versions_of(given)
    submit(service, 4, weight=1)
    job = return_to(service, given)
    assert (sizes_of(job), job.weight, job.pinned) == ([1, 8, 16], 3, False)
    assert spine in job.replanned
    service.command("drain", spine, "--undo")
    assert versions_of(return_to(service, given)) == versions_of(given)


def test_a_revision_that_is_planned_again_keeps_its_matrix_and_limits(service):
    hosts, matrix = tuple(service.hosts[n] for n in (0, 8)), [0, 5 * SIZE, 7 * SIZE, 0]
    link = service.topology.links[service.links_of(hosts[0])[0] // 2]
    limits = {"avoid_links": ((link.tail, link.head, 0),), "no_relay": (service.hosts[1],)}
    data = b"".join(it.to_bytes(8, "little") for it in matrix)
    first = service.submit("train", hosts=hosts, ranks=(1, 1), matrix=data, **limits)
    submit(service, 4)
    service.command("schedule", "collect", "--keep", 1)
    sent = link_bytes(service.schedule(first.version))
    spines = [it.name for it in service.topology.switches if "spine" in it.name]
    service.command("drain", max(spines, key=lambda it: sent[service.links_of(it)].sum()))
    job = return_to(service, first)
    assert job.replanned
    then, now = (service.schedule(it.version).workload for it in (first, job))
    assert now.matrix.ravel().tolist() == matrix and now.no_relay == then.no_relay != ()
    assert set(now.avoid_links) >= set(then.avoid_links) != set()


def test_no_other_schedule_stands_in_for_a_published_one(service):
    published = upload(service, (0, 8), 8)
    present = submit(service, 4)
    service.command("drain", spine := service.topology.switches[0].name)
    with pytest.raises(Refused, match=spine):
        return_to(service, published)
    assert service.settle()["train"].revision == present.revision


def test_a_rollback_does_not_pin_a_fallback(service):
    gate = service.script("plan", SIZE, "raise")
    first = service.submit("train", size=SIZE)
    assert first.fallback
    service.submit("train", size=2 * SIZE)
    gate.unlink()
    assert sizes_of(return_to(service, first)) == [1]
    assert not service.settle()["train"].fallback


def test_a_version_that_a_submit_with_groups_printed_is_pinned_only_alone(service):
    given = submit(service, 1, 2, 3)
    submit(service, 4, 4)
    for name in "", "train", "new":
        with pytest.raises(Refused, match=f"rollback train --to {given.revision}`"):
            roll_back(service, given.version, name)
    service.command("schedule", "collect", given.plans[-1].version)
    with pytest.raises(Refused, match="has been collected: submit that workload again"):
        roll_back(service, given.version)
    assert sizes_of(roll_back(service, given.version, alone=True)) == [1, 4]


def test_a_version_that_was_the_jobs_only_call_is_so_again(service):
    version = service.submit("train", size=SIZE).version
    submit(service, 2, 4)
    assert versions_of(roll_back(service, version)) == {version}


def test_revisions_are_listed_and_their_numbers_are_never_used_again(service):
    def said(*words):
        return CliRunner().invoke(main, [*words, "--dir", service.state.path]).output

    first = service.submit("listed", size=SIZE, hosts=service.hosts[:2])
    service.submit("listed", groups=2 * pairs(service, 2), weight=2)
    back = said("schedule", "rollback", "listed")
    assert back.startswith(f"listed: {first.version}, revision 3, a return to revision 1\n")
    service.command("job", "remove", "listed")
    rows = [" ".join(row.split()) for row in said("job", "revisions", "listed").splitlines()[1:]]
    assert rows[0].endswith(f"submit {first.version} 1 all-to-all of 1,048,576 bytes on r0s[0-1]")
    assert " 2 2 x all-to-all" in rows[1] and "rollback to 1" in rows[2] and len(rows) == 3
    service.command("schedule", "collect")
    assert service.submit("listed", size=SIZE).revision == 4
    for cause, *words in (
        ("has been collected", "listed", "--to", 1),
        ("the latest is 4", "listed", "--to", 5),
        ("the latest is 4", "listed", "--to", 0),
        ("did you mean 'listed'", "lsted"),
        ("not both", "listed", first.version, "--to", 4),
        ("goes with a version", "listed", "--alone"),
        ("name one job", "listed", "--job", "other"),
    ):
        assert cause in service.command("schedule", "rollback", *words, fails=True)
    with pytest.raises(Refused, match="send only the `job`"):
        service.call("POST", "/v1/schedules/rollback?previous", Rollback(first.version, "listed"))


def test_repeated_submits_can_be_undone_together_and_collected(service, monkeypatch):
    monkeypatch.setattr(versions, "KEPT_REPEATS", 2)
    for size in 1, 1, 2, 2, 2, 2:
        service.submit("repeated", size=size * SIZE, hosts=service.hosts[:2])
    service.command("schedule", "collect", "--keep", 1)
    assert [it["number"] for it in service.command("job", "revisions", "repeated")] == [2, 5, 6]
    assert service.command("schedule", "rollback", "repeated")["returned_to"] == 2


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
    first = submit(service, 1, hosts=hosts)
    service.command("drain", hosts[-1])
    submit(service, 2, hosts=hosts)  # it may keep one
    submit(service, 4, hosts=hosts[:2])
    with pytest.raises(Refused, match="is drained"):
        submit(service, 1, hosts=hosts)
    with pytest.raises(Refused, match="is drained"):
        return_to(service, first)
    service.command("drain", hosts[-1], "--undo")
    apply(service, leaf_spine(3, 4, 2))
    with pytest.raises(Refused, match=hosts[-1]):
        return_to(service, first)


def test_a_rollback_undoes_a_submit_that_changed_no_schedule(service):
    submit(service, 4, 4)
    group = GroupRequest("all-to-all", (service.hosts[0],), size=SIZE)
    before, last = (service.submit("train", groups=(group,) * count) for count in (2, 3))
    assert versions_of(before) == versions_of(last)
    for _ in range(2):
        plans = service.command("schedule", "rollback", "train")["plans"]
        assert [(it["version"], it["copies"]) for it in plans] == [(before.version, 2)]


def test_submits_that_share_a_version_each_have_their_revision(service):
    alone = [GroupRequest("all-to-all", (host,), size=SIZE) for host in service.hosts[:3]]
    jobs = [service.submit("train", groups=tuple(alone[:n])) for n in (2, 3, 1)]
    assert len({job.version for job in jobs}) == 1
    assert [len(return_to(service, job).plans) for job in jobs] == [2, 3, 1]
