"""Steps that share links finish if their timeouts leave room, and otherwise fail in time."""

from functools import partial

import numpy as np
import pytest

from tests.open_bugs import still_open
from tests.simulation.default_timeout import also_at_the_default, require_a_timely_error
from tests.simulation.job import Controller, Job, Version, ample_s, require
from tests.simulation.network import Network
from tests.simulation.test_deadlines import slow_down
from tests.simulation.test_promises import GBPS, finish, star, start
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan


def test_steps_that_only_wait_for_a_late_rank_lift_no_limit():
    job = start(star(3), "all-to-all", 125_000, steps=0)  # planned for 1 s
    network, shape = job.network, job._shape
    for n in range(8):
        waiting = Job(network, 2, lambda _: 40_000, name=f"job{n}", arrival_timeout_s=600)
        waiting.clients[2].tamper = lambda calls: [call for call in calls if not call.step]
    network.run(8)
    slow_down(job, 1, 0.012)
    slowed = Job(network, 1, shape, name="slowed")
    network.run(8 + 15)
    assert slowed.clients[0].group.root.round.planned_s < 1.5
    assert all("too slow" in error for error in finish(slowed))
    assert network.now < 8 + 30


@pytest.mark.parametrize("back_bytes", [0, 2 << 20])
@also_at_the_default
def test_a_call_with_counts_has_the_time_that_a_small_relay_buffer_needs(back_bytes):
    hosts = tuple(Host(f"h{n}", relay_buffer_bytes=32 << 10) for n in range(3))
    cable = partial(Link, "h1", gbps=10 * GBPS, latency_us=200_000)
    topology = Topology(hosts, (cable("h0"), cable("h2")))
    version = Version(plan(Workload(topology, "all-to-all", (0, 2), (1, 1), 8192))[0], "planned")
    counts = np.array([[0, 2 << 20], [back_bytes, 0]])
    job = Job(Network(topology, 1, Controller(version)), 1, lambda _: counts).allow(ample_s(103))
    assert not any(finish(job))
    assert job.network.now > 45


class OneVersionForEachJob(Controller):
    def _answer(self, group):
        self.current = self.versions[self._followers[group][1].membership.job]
        super()._answer(group)


def across_one_trunk(queue_bytes: float) -> list[Job]:
    pairs = 40
    hosts = tuple(Host(f"h{n}") for n in range(2 * pairs))
    links = [Link(host.name, "ab"[n % 2], GBPS, 100) for n, host in enumerate(hosts)]
    topology = Topology(hosts, (*links, Link("a", "b", GBPS, 100)), (Switch("a"), Switch("b")))
    ends = [(2 * n, 2 * n + 1) for n in range(pairs)]
    workloads = [Workload(topology, "all-to-all", each, (1, 1), 8 * 400_000) for each in ends]
    versions = [Version(plan(each)[0], f"job{n}") for n, each in enumerate(workloads)]
    network = Network(topology, 1, controller := OneVersionForEachJob(versions[0]))
    controller.coordinators, controller.versions = ["h0"], {it.name: it for it in versions}
    network.queue_bytes = queue_bytes
    return [  # each is planned for 1.6 s
        Job(network, 1, lambda _: 400_000, name=it.name, workload=it.schedule.workload)
        for it in versions
    ]


@pytest.mark.parametrize("queue_bytes", [1 << 20, float("inf")])
def test_steps_that_need_a_minute_of_one_trunk_fail_in_time(queue_bytes):
    jobs = across_one_trunk(queue_bytes)
    jobs[0].network.run(30)
    assert all(client.failure for job in jobs for client in job.clients)
    for job in jobs:
        require_a_timely_error(job, 30)


@still_open("together they flood the trunk", "^steps failed: .*too slow")
def test_steps_that_share_only_a_trunk_have_its_time_between_them():
    jobs = [job.allow(ample_s(1.6 * 40)) for job in across_one_trunk(float("inf"))]
    jobs[0].network.run(
        2000,
        lambda: any(job.clients[0].failure for job in jobs) or not any(job.running for job in jobs),
    )
    kinds = {error.partition(":")[0] for job in jobs if (error := job.clients[0].failure)}
    require(not kinds, f"steps failed: {kinds}")


def test_steps_that_share_a_slow_port_end_by_their_own_limit():
    job = start(star(3), "all-to-all", 200_000, steps=0)  # planned for 1.6 s
    slow_down(job, 1, 0.09)
    jobs = [Job(job.network, 1, job._shape, name=f"job{n}") for n in range(4)]
    job.network.run(30)
    is_prompt = not any(each.running for each in jobs)
    for each in jobs:
        finish(each)
    require(is_prompt, "some passed their limit")
