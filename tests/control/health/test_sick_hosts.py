"""When ranks move to spares and when they do not, and what the operator is told."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.health.model import NAME, Job
from timeweave.control.health import tuning
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol.calls import Roster
from timeweave.protocol.slices import LINK
from timeweave.protocol.telemetry.delays import Delays, Sample
from timeweave.protocol.telemetry.recent import Recent
from timeweave.protocol.telemetry.stopwatch import Stopwatch
from timeweave.remote.rendezvous import COPIES, workers_launch
from timeweave.report.health import describe_losses, describe_sick

AILMENTS = {
    "late": lambda job, host: job.late_s.update({host: 0.5}),
    "ports": lambda job, host: job.port_left.update({host: 0.25}),
    "packets": lambda job, host: job.lossy.update({host: 0.2}),
    "stalls": lambda job, host: job.stalled.update({host: 0.9}),
}


def warm(**options):
    job = Job(**options)
    job.run(20)
    return job


@pytest.mark.parametrize("host", ["h0", "h5"], ids=["root", "member"])
@pytest.mark.parametrize("symptom", AILMENTS)
def test_a_sick_host_is_replaced_within_20_s_and_only_it(symptom, host):
    job = warm()
    AILMENTS[symptom](job, host)
    assert job.run(60, lambda: job.made) < 20
    job.run(200)
    (move,) = job.health.moves(1000)
    assert (move.host, move.symptom, move.was_futile) == (host, symptom, False)
    assert not job.health.sick_hosts()
    costliest = max(job.health.losses("job", 1000).lost, key=lambda it: it.lost_s)
    assert (costliest.cause, costliest.where) == (symptom, host)
    assert not [it for it in job.health.losses("job", 100).lost if it.lost_s > 1]


def test_reforms_do_not_start_the_evidence_anew():
    job = warm()
    job.late_s["h5"] = 0.3
    for _ in range(4):
        job.run(4)
        job.reform()
    assert job.made == [("h5", "h8")]


def test_slow_ports_are_left_though_their_peers_lose_packets():
    job = warm(size=16, spares=1)
    job.port_left["h5"] = 0.25
    job.run(6)
    job.lossy.update(h1=0.1, h2=0.1)
    job.run(12)
    assert job.made == [("h5", "h16")]


@pytest.mark.parametrize("overrun", [0, 0.5])
def test_a_rating_that_the_steps_belie_moves_nothing(overrun):
    job = warm()
    job.misrated["h5"] = 0.1
    job.queued.update(dict.fromkeys(job.hosts, overrun))
    job.run(120)
    assert not job.made and not job.health.sick_hosts()


@pytest.mark.parametrize(("took_s", "lost_s"), [(10.0, 8.85), (1.9, 0.67), (1.0, 0.0)])
def test_a_port_that_is_not_yet_rated_is_as_slow_as_its_twin_if_the_steps_say_so(took_s, lost_s):
    job, cables = Job(size=2), [Link(host, leaf, 100, 0) for host in ("h0", "h1") for leaf in "ab"]
    topology = Topology((Host("h0"), Host("h1")), tuple(cables), (Switch("a"), Switch("b")))
    links = np.zeros(8, LINK)
    links["link"], links["bytes"] = range(8), topology.rate
    plan = {"wiring": topology.wiring, "links": links.tobytes(), "finish_s": 1.0}
    step = Sample(SimpleNamespace(**plan, hosts=job.present), np.zeros(2), 0.0, took_s, 1.0)
    (delays := Delays(Roster(job.record.membership, "h0"))).add(step, 0.0, topology, {0: 0.1})
    assert sum(it.lost_s for it in delays.report().hosts) == pytest.approx(lost_s, abs=0.01)


def test_a_starved_host_is_ailing_though_no_job_can_leave_it():
    job = warm(spares=1, replaces_sick=False)
    job.stalled["h8"], job.lossy["h2"], job.late_s["h3"] = 0.9, 0.2, 0.3
    job.run(30)
    assert job.health.ailing() == {"h2", "h8"}


def test_a_host_that_pauses_again_and_again_is_replaced_but_not_for_one_long_pause():
    job = warm()
    job.step({"h2": 14})
    job.run(300)
    assert not job.made
    began_s = job.now_s
    while not job.made and job.now_s < began_s + 60:
        job.step({"h2": 4})
        job.run(2)
    assert job.made == [("h2", "h8")] and job.now_s < began_s + 20


@pytest.mark.parametrize("symptom", AILMENTS)
def test_a_brief_fault_moves_nothing(symptom):
    job = warm()
    AILMENTS[symptom](job, "h5")
    job.run(3)
    for table in job.late_s, job.port_left, job.lossy, job.stalled:
        table.clear()
    job.run(60)
    assert not job.made


@pytest.mark.parametrize(("size", "seed"), [(4, 0), (16, 1)])
def test_an_hour_of_skewed_load_on_busy_cores_moves_no_rank(size, seed):
    job, named = Job(size, seed=seed, busy=True), []
    while job.now_s < 1000 + 3600:
        job.load = job.random.permutation(np.arange(1.0, size + 1) ** -job.random.uniform(0, 1.5))
        job.load *= 3 / job.load.mean()
        job.run(job.random.exponential(120), lambda: named.extend(job.health.sick_hosts()))
    assert not job.health.moves(3600) and not named
    assert "load" in {it.cause for it in job.health.losses("job", 3600).lost}


def test_a_slow_host_is_found_on_busy_cores_beside_a_hot_expert():
    job = warm(size=16, busy=True)
    job.load[3], job.late_s["h5"] = 6, 1.5
    job.run(300)
    assert job.made == [("h5", "h16")]


@pytest.mark.parametrize("symptom", AILMENTS)
def test_when_all_hosts_are_slow_none_is_sick(symptom):
    job = warm()
    for host in job.hosts:
        AILMENTS[symptom](job, host)
    job.run(120)
    assert not job.made and not job.health.sick_hosts()


@pytest.mark.parametrize("elections", [False, True], ids=["one leader", "many"])
def test_a_move_that_did_not_help_is_remembered(elections):
    job = warm()
    job.extra_s[3] = 0.5  # work that no byte shows
    job.run(60, lambda: job.made)
    for skipped_s in 0, tuning.MOVES_PER_S, tuning.MOVES_PER_S:
        job.now_s += skipped_s
        if elections:
            job.elect()
        job.run(150)
    (move,) = job.health.moves(10**6)
    assert move.was_futile and not job.faults and not job.health.sick_hosts()
    job.late_s[move.to] = 5.0  # far beyond the ranks' own work
    job.run(60)
    assert len(job.made) == 2


def test_an_agent_that_waits_for_a_processor_is_sick_unless_its_rank_has_more_work():
    for load, moves in (1, 1), (3, 0):
        job = warm()
        job.queued["h5"], job.load[5] = 0.7, load
        job.run(20)
        assert len(job.made) == moves


def test_a_symptom_that_passes_to_another_host_at_each_move_moves_only_one():
    job = warm(spares=4)
    for _ in range(600):
        job.stalled.clear()
        job.stalled[min(job.present[1:])] = 0.6  # as a role would
        job.step()
    assert job.made == [("h1", "h8")] and "did not help" in job.health.sick_hosts()[0].stays


def test_a_host_is_not_blamed_for_the_packets_that_a_dead_uplink_loses():
    job = warm()
    job.has_dead_uplink, job.lossy["h5"] = True, 0.2
    job.run(60)
    assert not job.made and not job.health.sick_hosts()


@pytest.mark.parametrize(("launch_id", "moves"), [("id", 1), ("another", 0)])
def test_only_a_launchs_own_workers_get_its_ranks_moved(launch_id, moves):
    job = Job()
    job.stepping, job.late_s["h5"] = f"job:{workers_launch(launch_id, 7)}:0", 0.5
    job.run(30)
    assert len(job.made) == moves


def test_tiny_calls_do_not_change_a_hosts_load():
    roster, loads = Roster(Job().record.membership, "h0"), []
    for commits in 1, 3:
        recent = Recent()
        recent.note_load(roster, 2 << 20, steps=2)
        recent.note_load(roster, commits, steps=commits)
        loads.append(recent.report(0).vitals.load_bytes[NAME])
    assert loads == pytest.approx([1 << 20] * 2, rel=0.01)


def test_an_order_outlives_its_leader_and_binds_one_launch():
    job, other = warm(), Job()
    other.moves = job.moves
    other.record = type(other.record)(
        type(other.record.membership)("job", "another", 0, other.record.membership.members, -1)
    )
    job.health.move(job.record, ["h1"], "an operator asked")
    for each in job, other:
        each.elect()
    assert not other.health.seating(other.record, ()).leaving
    job.run(5)
    assert job.made == [("h1", "h8")] and not job.faults and list(job.moves) == [NAME]


def test_hosts_that_leave_together_take_no_ranks_from_each_other():
    job = Job(size=80, spares=70)
    job.health.move(job.record, leaving := job.hosts[:70], "an operator asked")
    while job.health.seating(job.record, ()).leaving:
        job.reform()
        job.elect()
    assert set(job.present).isdisjoint(leaving) and len(job.made) == 70


def test_a_move_is_refused_without_a_fit_spare_for_each_host():
    job, spares = Job(), {"h8": 1, "h9": 1}
    assert not job.health.objection(job.record, ["h0", "h1"], spares)
    assert "no spare has room" in job.health.objection(job.record, ["h0"], {"h8": 0})
    job.health.move(job.record, ["h0"], "an operator asked")
    assert not job.health.objection(job.record, ["h0", "h1"], spares)
    assert "needs 3 spare hosts, and has 2" in job.health.objection(
        job.record, ["h1", "h2"], spares
    )
    job.health.faults.note_sickness("h9", "launch", job.now_s)
    assert "not counting h9" in job.health.objection(job.record, ["h1"], spares)
    assert "it has one host" in job.health.objection(Job(size=1).record, ["h0"], spares)


def test_moves_are_limited():
    job = warm(size=16, spares=12)
    for host in job.present[:12]:
        job.late_s[host] = 0.5
        job.run(60)
        job.late_s.clear()
    assert len(job.made) == tuning.MOVES


def test_two_sick_hosts_need_two_spares():
    for spares, moves in (1, 0), (2, 2):
        job = warm(size=16, spares=spares)
        job.late_s.update(h2=0.5, h9=0.5)
        job.run(60)
        assert len(job.made) == moves and len(job.health.sick_hosts()) == 2 - moves


@pytest.mark.parametrize(
    ("options", "words"),
    [({"spares": 0}, "the job has no spare"), ({"replaces_sick": False}, "replace_sick=False")],
)
def test_a_host_that_stays_is_named_until_it_heals(options, words):
    job = warm(**options)
    job.late_s["h5"] = 0.5
    job.run(600)
    (sick,) = job.health.sick_hosts()
    assert describe_sick(sick).startswith("sick now: h5") and words in sick.stays
    assert sick.share == pytest.approx(0.5, abs=0.03)
    head, first, *_ = describe_losses(job.health.losses("job", 100))
    assert "rank 5 on h5 called last (still)" in first and 47 < float(first.split()[0]) < 53, head
    job.late_s.clear()
    job.run(25)
    assert not job.made and not job.health.sick_hosts()


def test_a_spare_that_is_unwell_takes_a_dead_hosts_ranks_but_not_a_sick_ones():
    job = warm(spares=1)
    job.stalled.update(h8=0.9)
    job.late_s["h5"] = 0.5
    job.run(60)
    assert not job.made and "spares" in job.health.sick_hosts()[0].stays
    job.reform(lost=["h1"])
    assert job.present[1] == "h8"


def test_the_spare_with_fewest_faults_comes_first_and_then_one_in_the_rack():
    job = warm(size=6, spares=3)  # h4 to h7 share a rack, and h8 has its own
    job.health.note_crash("h6", 7)
    job.reform(lost=["h5"])
    assert job.present[5] == "h7"
    job.reform(lost=["h4"])
    assert job.present[4] == "h8"


def test_a_host_that_has_frozen_once_waits_for_half_of_that_silence():
    job = warm()
    job.health.faults.note_loss("h9", 1, job.record.membership.launch, 20, job.now_s)
    assert 9 < job.run(60, lambda: not job.health.is_kept_out(job.record, "h9")) < 11


def test_a_host_that_keeps_failing_waits_longer_each_time_and_only_while_it_is_steady():
    job, waits_s = warm(), []

    def may_join():
        return not job.health.is_kept_out(job.record, "h9")

    for incarnation in range(7):
        job.health.faults.note_loss("h9", incarnation, job.record.membership.launch, 2, job.now_s)
        waits_s.append(round(job.run(200, may_join) / 4) * 4)
        job.run(5)
    assert waits_s == [0, 8, 16, 32, 60, 60, 60]
    job.now_s += 26  # it is frozen again, while it waits
    job.run(10)
    assert not may_join() and not job.health.faults.is_kept_out("h9", "another", job.now_s)


@pytest.mark.parametrize("name", ["experts", COPIES])
def test_backups_are_neither_a_hosts_work_nor_the_jobs_slow_steps(name, monkeypatch):
    monkeypatch.setattr(Stopwatch, "_uneven_s", lambda *_: 0.1)
    monkeypatch.setattr(Stopwatch, "_busiest_host", lambda *_: "h1")
    job = Job(busy=True)
    subgroup = replace(job.record.membership, group=f"{NAME}/0.{name}")
    job._adopt(replace(job.record, membership=subgroup))
    monkeypatch.setattr(job, "_beat", lambda _: None)
    job.run(6)
    told = job._recent["h0"].report(job.now_s)
    found = told.vitals.load_bytes, told.slow_steps, told.delays[0].uneven_s
    assert list(map(bool, found)) == [name != COPIES] * 3
