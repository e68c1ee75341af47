"""Who is blamed for a wait, from reports that are written out here."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from timeweave.cli.jobs import jobs_table
from timeweave.control.groups.metrics import telemetry as gathered
from timeweave.control.groups.metrics.waits import find_waits
from timeweave.model.membership import Member, Membership
from timeweave.protocol.calls import Roster
from timeweave.protocol.telemetry.attendance import Arrival, Attendance, new_log
from timeweave.remote.admin import JobInfo, PlanInfo
from timeweave.remote.messages import Registration
from timeweave.remote.telemetry import (
    ENDED_S,
    Counters,
    GroupLateness,
    Heartbeat,
    HeldUp,
    LateHost,
    OpenCall,
    SlowStep,
    Why,
)
from timeweave.report.why import describe, describe_wait


def group(*ranks):
    return Membership("job", f"launch/{ranks}", 0, tuple(Member(f"h{r}", 1, (r,)) for r in ranks))


def waiting(rank, membership, waited_s=9.0, planned_s=None, held=False):
    return f"h{rank}", OpenCall(membership, 7, "barrier", waited_s, [rank], planned_s, held)


def said(*calls):
    return [describe_wait(wait).partition(" s for ")[2] for wait in find_waits(calls)]


def test_ranks_that_wait_elsewhere_are_not_blamed():
    chain = waiting(0, group(0, 1)), waiting(1, group(1, 2)), waiting(2, group(2, 3))
    assert said(*chain) == ["rank 3 on h3 to call"]


def test_ranks_that_wait_for_each_other_are_all_named():
    first, second = said(waiting(0, group(0, 1)), waiting(1, group(1, 0), 8.0))
    assert first.startswith("rank 1 on h1") and second.endswith("is the order the same?")


def test_a_step_that_all_have_called_waits_for_its_schedule_or_data_once_it_is_overdue():
    pair = group(0, 1)
    assert said(waiting(0, pair), waiting(1, pair)) == ["a schedule"]
    assert said(waiting(0, pair, 9, 1, held=True), waiting(1, pair, 9, 1)) == ["data to reach h1"]
    assert said(waiting(0, pair, 9, 8), waiting(1, pair, 9, 8)) == []


@pytest.mark.parametrize(
    ("others", "words"),
    [
        ((), "for word from h1: frozen, dead or cut off"),
        ((2,), "for rank 2 on h2 to call, and for word from h1: frozen, dead or cut off"),
    ],
)
def test_a_silent_host_is_not_said_to_have_made_no_call(others, words, monkeypatch):
    def hear(at_s, host, *calls):
        monkeypatch.setattr(gathered, "time", Mock(monotonic=lambda: at_s))
        agent = Registration(host, 1, "127.0.0.1", 1)
        telemetry.hear(Heartbeat(agent, Counters(), open_calls=list(calls)))

    telemetry = gathered.Telemetry()
    hear(0, "h1")
    hear(5, "h2")
    hear(5, *waiting(0, group(0, 1, *others)))
    (wait,) = telemetry.waits({})
    assert describe_wait(wait).endswith(f"9 s {words}")


def test_one_host_at_a_time_is_asked_for_the_members_of_a_group_that_no_root_has_reported():
    whole, telemetry = group(0, 1, 2), gathered.Telemetry()
    bare, asked = replace(whole, members=()), []
    for host, call in waiting(0, bare), waiting(1, bare):
        agent = Registration(host, 1, "127.0.0.1", 1)
        telemetry.hear(Heartbeat(agent, Counters(), open_calls=[call]))
        asked.append(telemetry.memberships.ask([call], {}))
    assert asked == [[bare], []] and telemetry.waits({}) == []
    telemetry.memberships.take([whole, unasked := group(5, 6)])
    assert [(wait.ranks, wait.hosts) for wait in telemetry.waits({})] == [([2], ["h2"])]
    assert not telemetry.memberships.whole(replace(unasked, members=()), {}).members


def test_only_steps_that_ended_before_a_call_and_since_the_last_excuse_it():
    def attendance(name):
        return Attendance(Roster(Membership("job", name, 0, (Member("h", 1, (4, 5)),)), "h"), log)

    def attend(where, rank, step, called_s, committed_s):
        where.called([rank], called_s)
        where.committed(step, committed_s)

    log = new_log()
    own, other, foreign = map(attendance, ["launch", "launch/a", "another launch"])
    attend(other, 1, 0, 0.0, 5.0)
    attend(own, 1, 0, 5.0, 6.0)
    own.called([0], 7.0)
    for step, (called_s, committed_s) in enumerate([(7.0, 8.0), (8.0, 10.0), (10.0, 11.0)], 1):
        attend(other, 1, step, called_s, committed_s)
    attend(foreign, 1, 0, 6.0, 11.0)
    own.called([1], 12.0)
    attend(other, 1, 4, 11.0, 13.0)
    assert own.arrival() == Arrival(5_000_000, 0, 4_000_000, log[0].group, 2)


def test_a_thousand_steps_of_another_group_excuse_a_rank_in_full():
    log, members = new_log(), (Member("h", 1, (4,)),)
    own, other = (
        Attendance(Roster(Membership("j", n, 0, members), "h"), log) for n in ("l", "l/a")
    )
    for step in range(1100):
        (where := own if step == 99 else other).called([0], step)
        where.committed(step, step + 0.5)
    own.called([0], 1100)
    assert own.arrival().last_away_us == 500_000_000


def test_a_link_that_the_schedule_knows_to_be_slow_is_blamed_through_a_late_rank():
    step = SlowStep("job", "", 1, "barrier", "v", 0, 1.0, 0.0, "h2", 2, 1.0, 0, "h2", 0, {})
    planned = replace(step, step=9, call="all-gather", planned_s=1.0, late_s=0, group="ranks 2-3")
    earlier = Why(planned, 0, {}, {"h2->s": 0.03}, bottleneck="h2->s", bottleneck_share=0.97)
    why = Why(replace(step, held_up=HeldUp(1, 9, 1.0)), 0, {}, earlier=earlier)
    assert [line.strip() for line in describe(why).splitlines()[1:3]] == [
        "1.00 s  its schedule needs the link h2->s at 3%, in step 9 (all-gather) of ranks 2-3",
        "that held up rank 2",
    ]


def test_the_first_estimates_of_a_slow_link_give_way_to_those_of_the_next_steps():
    struck = SlowStep("job", "", 1, "", "v", 10, 1.0, 0, "h0", 0, 0, 0, "h0", 0, {"a": 0, "b": 0})
    steps = [
        replace(struck, step=number, committed_s=at_s, took_s=0.1, slow_links=links)
        for number, at_s, links in [(2, 15, {"a": 0.03}), (3, 16, {"c": 0.5}), (4, 40, {"a": 0.5})]
    ]
    telemetry, counters = gathered.Telemetry(), Counters(slow_steps=[struck, *steps])
    telemetry.hear(Heartbeat(Registration("h0", 1, "127.0.0.1", 1), counters, 45.0))
    (why,) = telemetry.slowness.why("job", None)
    assert (why.step.step, why.step.slow_links) == (1, {"a": 0.03})


def test_the_late_ranks_of_groups_that_have_ended_come_last_and_soon_go():
    late = {
        job: GroupLateness(job, 0.1, [LateHost("h0", 0, late_s)], ended_s=ended_s)
        for job, late_s, ended_s in [("old", 3, 99 - ENDED_S), ("ended", 2, 99), ("on", 1, None)]
    }
    telemetry = gathered.Telemetry()
    telemetry.hear(Heartbeat(Registration("h0", 1, "127.0.0.1", 1), Counters(late=late), 100.0))
    assert [it.job for it in telemetry.late_ranks()] == ["on", "ended"]


def test_schedules_that_differ_only_in_their_hosts_share_a_row():
    plans = [
        PlanInfo("all-gather", 64, f"v{i}", False, True, i, i, "", hosts=f"r{i}s[0-3]", ranks=4)
        for i in range(25)
    ]
    job = JobInfo("job", "", False, False, False, False, 1, 1, 25, [], plans)
    _, row = jobs_table([job]).splitlines()
    assert "r24s[0-3] and 24 like it" in row
    assert len(jobs_table([job], alone=True).splitlines()) == 26
