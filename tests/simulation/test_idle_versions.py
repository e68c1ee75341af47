"""A group that makes no call still moves to new versions, and gets its direct schedule."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.open_bugs import still_open
from tests.simulation import test_experts
from tests.simulation.experts import EXPERTS
from tests.simulation.job import TWO_VERSIONS, Job, Version, Violation, require
from tests.simulation.test_agreement import cluster, warm
from tests.simulation.test_direct import launched, on_a_star
from tests.simulation.test_promises import finish
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.commit.member import Member
from timeweave.protocol.agree.commit.round import Round


def publish(network, name):
    network.controller.publish(Version(network.controller.current.schedule, name))


def idle():
    job = warm(5, 3)
    job.lingers = True
    assert not any(finish(job))
    return job


def call_again(job):
    job.step_count += 1
    for client in job.clients:
        job.running.add(client)
        client.thaw()
    assert not any(finish(job))
    return job.steps[job.step_count - 1].version


@pytest.mark.parametrize(("loss", "wait_s"), [(0, 3), (0.2, 120)])
def test_the_next_call_runs_on_the_new_version(loss, wait_s):
    network = (job := idle()).network
    network.loss = loss
    publish(network, "new")
    network.run(network.now + wait_s)
    assert call_again(job) == "new"


@pytest.mark.parametrize("loss", [0, 0.2])
def test_calls_that_race_with_the_change_run_on_one_version(loss):
    network, random = (job := idle()).network, Random(1)
    network.loss, job.skew_s, are_new = loss, 0.1, set()
    for number in range(150):
        publish(network, name := f"new{number}")
        network.run(network.now + limits.IDLE_S + random.uniform(-0.15, 0.15))
        are_new.add(call_again(job) == name)
    assert are_new == {False, True}


def test_a_new_subgroup_inherits_an_idle_groups_new_direct_schedule():
    network = on_a_star().network
    network.controller.direct = "new"
    publish(network, "new")
    network.run(network.now + 3)
    network.controller.is_down = True
    assert not any(finish(job := Job(network, 1, lambda _: 4, group="world/late")))
    assert job.steps[0].version == "new"


def test_a_large_launch_that_has_not_called_gets_its_direct_schedule(monkeypatch):
    workload = on_a_star().workload
    monkeypatch.setattr(limits, "CHEAP_PLAN_HOSTS", 2)
    network = launched(workload).network
    network.controller.is_down = True
    assert not any(finish(Job(network, 1, lambda _: 4, group="world/late")))


def test_a_call_that_waits_for_a_late_rank_moves_to_the_new_version():
    network, early = (job := idle()).network, job.clients[0]
    job.step_count += 1
    job.running.add(early)
    early.thaw()
    network.run(network.now + 1)
    publish(network, "new")
    network.run(network.now + 10)
    job.step_count -= 1
    assert call_again(job) == "new"


def test_so_does_a_first_call_whose_late_rank_has_yet_to_make_the_group():
    network = on_a_star().network
    job = Job(network, 1, lambda _: 4, group="world/late", without=3)
    network.run(network.now + 1)
    network.controller.direct = "new"
    publish(network, "new")
    network.run(network.now + 5)
    job.join(3)
    assert not any(finish(job)) and job.steps[0].version == "new"


def late_for_a_change(job, late, wait_s, name="new"):
    """The version of a call that the hosts at these positions make so long after a new one came."""
    network = job.network
    job.step_count += job.queued
    for client in job.clients:
        if client.member._roster.me not in late:
            job.running.add(client)
            client.thaw()
    network.run(network.now + 1)
    publish(network, name)
    network.run(network.now + wait_s)
    job.step_count -= 1
    call_again(job)
    return job.steps[job.step_count - job.queued].version


def lingering(hosts, shape, **options):
    job = Job(cluster(hosts), 2, lambda _: shape, **options)
    job.lingers = True
    assert not any(finish(job))
    return job


def one_way(hosts, sender, size):
    counts = np.zeros((hosts, hosts), np.int64)
    counts[sender] = size
    return counts


@pytest.mark.parametrize("size", [8, 200_000])
@pytest.mark.parametrize("late", [0, 1])
@pytest.mark.parametrize("sender", [0, 1])
def test_so_does_a_message_that_either_end_has_posted(sender, late, size):
    assert late_for_a_change(lingering(2, one_way(2, sender, size)), [late], 5) == "new"


@pytest.mark.parametrize("loss", [0, 0.1])
@pytest.mark.parametrize(
    "shape", [4, one_way(4, 0, 8), one_way(4, 1, 8), np.eye(4, k=1, dtype=int)]
)
@pytest.mark.parametrize(("queued", "can_reform"), [(1, True), (2, True), (2, False)])
def test_late_ranks_that_race_with_the_change_run_on_one_version(queued, can_reform, shape, loss):
    job, random, are_new = lingering(4, shape, queued=queued, can_reform=can_reform), Random(1), []
    job.network.loss = loss
    for number in range(20):
        late = random.sample(range(4), random.randint(1, 3))
        wait_s = limits.IDLE_S + random.choice([0.01, 0.05, 2]) * random.uniform(-0.3, 2)
        are_new.append(late_for_a_change(job, late, wait_s, name := f"new{number}") == name)
    assert set(are_new) == {False, True}


@pytest.mark.parametrize("kind", test_experts.KINDS)
def test_tokens_begin_again_under_another_rule(kind):
    job = test_experts.start(kind)
    job.lingers, versions = True, test_experts.two_racks(EXPERTS.least_buffer_bytes)
    assert not any(finish(job))
    for late, name in (0, "direct"), (5, "relayed"):
        job.network.controller.current = versions[name]
        assert late_for_a_change(job, [late], 5, f"new{late}") == f"new{late}"


def never_close_the_table(patch):
    take = Member._take_table

    def take_as_open(self, table, open_step):
        self._closed_step = open_step
        take(self, replace(table, is_closed=False), open_step)

    patch.setattr(Member, "_take_table", take_as_open)


def keep_the_step(patch):
    patch.setattr(Member, "_drop_step", lambda _: None)


def vote_again_without_holding(patch):
    hold, told = Member._hold, set()

    def hold_once(self):
        if (self, self.number) in told:
            self._tell_clients = lambda _: True
        hold(self)
        vars(self).pop("_tell_clients", None)
        if self._vote:
            told.add((self, self.number))

    patch.setattr(Member, "_hold", hold_once)


def let_receivers_begin_again(patch):
    patch.setattr(Round, "may_begin_again", property(lambda self: not self.all_called))


@pytest.mark.parametrize(
    ("plant", "sends"),
    [
        (never_close_the_table, [(0, 1), (2, 1)]),
        (keep_the_step, [(0, 1), (2, 1)]),  # it never commits
        (vote_again_without_holding, [(0, 1), (2, 1)]),
        (let_receivers_begin_again, [(0, 1), (1, 2)]),
    ],
)
def test_the_check_for_one_version_finds_a_planted_bug(monkeypatch, plant, sends):
    counts = np.zeros((3, 3), np.int64)
    counts[tuple(np.transpose(sends))] = 8
    plant(monkeypatch)
    job = lingering(3, counts)
    with pytest.raises(Violation, match=TWO_VERSIONS):
        late_for_a_change(job, [2], 5)


@still_open("a host that has received its whole result keeps it", "^it ran on first$")
def test_so_does_a_call_with_counts_whose_result_one_host_has_received():
    version = late_for_a_change(lingering(3, np.eye(3, k=1, dtype=int)), [2], 5)
    require(version == "new", f"it ran on {version}")
