"""An agent's errands, against a stand-in for the controllers."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest

from timeweave.agent.errands import Errands
from timeweave.control.groups.metrics.telemetry import Telemetry
from timeweave.errors import Unavailable
from timeweave.model.membership import Member, Membership
from timeweave.protocol.telemetry.recent import Recent
from timeweave.remote import messages
from timeweave.remote.messages import GroupOrders, GroupReport, Heard, LinkReport, News, PlanKey
from timeweave.remote.telemetry import Heartbeat, HeartbeatAnswer

KEYS = [PlanKey("all-gather", 64)]


def errands_calling(call):
    errands = Errands(None, None, messages.Registration("a", 1, "127.0.0.1", 1))
    errands._call, errands._cluster = call, messages.Cluster(1, b"{}")
    errands.given = []
    errands.node = SimpleNamespace(on_group_orders=lambda group, _: errands.given.append(group))
    return errands


async def until(condition):
    async with asyncio.timeout(20):
        while not condition():
            await asyncio.sleep(0.005)


def report(group, keys=KEYS):
    return GroupReport(Membership("job", str(group), 0, (Member("a", 1, (0,)),)), keys, [])


class Leader:
    """It gives each group that it has heard of one set of orders."""

    def __init__(self):
        self.groups, self.requests, self.down = {}, [], False

    async def call(self, method, path, body, into):
        self.requests.append(path)
        await asyncio.sleep(0.01)
        if self.down:
            raise Unavailable("no leader")
        if into is Heard:
            self.groups.update((it.name, it) for it in body)
            return Heard({})
        news = [name for name in self.groups if body.seen.get(name, (0, ""))[1] != "tag"]
        unheard = [name for name in body.seen if name not in self.groups]
        return News(dict.fromkeys(news, GroupOrders("tag", [], 1, "wiring")), unheard)


def test_many_groups_share_one_report_and_one_poll():
    async def run():
        leader = Leader()
        errands = errands_calling(leader.call)
        for group in range(400):
            errands.follow(group, report(group, []))
            errands.follow(group, report(group))
        await until(lambda: len(errands.given) == 400)
        assert sorted(errands.given) == list(range(400)) and len(leader.requests) <= 5
        for group in range(400):
            errands.follow(group, report(group, []))
        await until(lambda: not errands._tasks)
        assert not any(it.keys for it in leader.groups.values())

    asyncio.run(run())


def test_reports_outlast_an_outage_and_are_repeated_to_a_leader_that_has_forgotten_them():
    async def run():
        leader = Leader()
        errands, leader.down = errands_calling(leader.call), True
        errands.follow(7, report(7))
        await until(lambda: len(leader.requests) > 2)
        errands.follow(7, report(7, latest := [*KEYS, PlanKey("all-to-all", 64)]))
        leader.down = False
        await until(lambda: errands.given)
        leader.groups.clear()
        await until(lambda: leader.groups)
        assert [it.keys for it in leader.groups.values()] == [latest]

    asyncio.run(run())


def test_a_link_report_that_comes_as_the_last_one_ends_is_sent():
    async def run():
        async def call(method, path, report):
            if not sent:
                later = LinkReport("w", {2: 0.5})
                asyncio.get_running_loop().call_soon(errands.report_links, later)
            sent.append(report.factors)

        errands, sent = errands_calling(call), []
        errands.report_links(LinkReport("w", {0: 0.1}))
        await until(lambda: len(sent) == 2)
        assert sent == [{0: 0.1}, {2: 0.5}]

    asyncio.run(run())


def test_another_topology_is_fetched_though_a_restore_has_used_its_revision_again():
    async def run():
        errands, refreshed = errands_calling(None), asyncio.Event()

        async def beat():
            return msgspec.convert(
                {"traces": [], "cluster_revision": 1, "file": "new"}, HeartbeatAnswer
            )

        async def refresh():
            refreshed.set()

        errands._line = SimpleNamespace(until_next_heartbeat=asyncio.Event().wait)
        errands._send_heartbeat, errands._refresh = beat, refresh
        errands._keep_running("heartbeat", errands._beat)
        await asyncio.wait_for(refreshed.wait(), 3)

    asyncio.run(run())


@pytest.mark.parametrize(
    ("groups", "places", "refreshes"), [({1: 0}, 5, 1), ({1: 0}, 0, 0), ({}, 5, 0)]
)
def test_an_agent_with_a_group_fetches_addresses_when_any_has_changed(groups, places, refreshes):
    async def run():
        errands, refreshed, beaten = errands_calling(None), [], asyncio.Event()

        async def beat():
            return HeartbeatAnswer([], cluster_revision=1, places=places)

        async def refresh():
            refreshed.append(True)

        async def rest():
            beaten.set()
            await asyncio.Event().wait()

        errands.node.groups, errands._line = groups, SimpleNamespace(until_next_heartbeat=rest)
        errands._send_heartbeat, errands._refresh = beat, refresh
        errands._keep_running("heartbeat", errands._beat)
        await asyncio.wait_for(beaten.wait(), 20)
        assert len(refreshed) == refreshes

    asyncio.run(run())


@pytest.mark.parametrize("arrives", [False, True], ids=["request lost", "answer lost"])
def test_each_step_counts_once_in_the_metrics_though_heartbeats_fail(arrives):
    async def call(kind, beat, into, timeout_s):
        if arrives or now[0] not in failing:
            leader.hear(beat)
        if now[0] in failing:
            raise Unavailable("no answer")

    async def run():
        errands = errands_calling(None)
        site = SimpleNamespace(world=SimpleNamespace(now=lambda: now[0]), recent=Recent())
        errands.node.site, errands.node.groups, errands._line = site, {}, SimpleNamespace(call=call)
        for now[0] in range(1, 7):
            site.recent.meter.time_step("job", "barrier", 0.1, 0.1)
            with contextlib.suppress(Unavailable):
                await errands._send_heartbeat()

    leader, now, failing = Telemetry(), [0], (2, 3)
    asyncio.run(run())
    assert sum(leader.totals.jobs["job"].steps["barrier"].counts.values()) == 6


def beat_of(taken_s):
    (recent := Recent()).meter.time_step("job", "barrier", 0.1, 0.1)
    return Heartbeat(messages.Registration("a", 1, "127.0.0.1", 1), recent.report(taken_s), taken_s)


def steps_counted(leader):
    job = leader.totals.jobs.get("job")
    return sum(job.steps["barrier"].counts.values()) if job else 0


def test_a_heartbeat_that_was_held_up_behind_later_ones_counts_once():
    leader, beats = Telemetry(), [beat_of(taken_s) for taken_s in (1, 4, 7)]
    for beat in *beats, *beats[:2]:
        leader.hear(beat)
    assert steps_counted(leader) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="leaders do not store their totals")
def test_so_does_one_whose_leader_is_lost_before_it_answers():
    leaders, beat = (Telemetry(), Telemetry()), beat_of(1)
    for leader in leaders:  # the line sends it again until it is answered
        leader.hear(beat)
    assert sum(map(steps_counted, leaders)) == 1
