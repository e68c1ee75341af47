"""A spare waits for as long as its job may need it, and no longer."""

import re

import pytest

from tests.client.simulation.sharded import Holder, Sharded, sharded, strike
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave import CollectiveError, StateError
from timeweave.client.session.rejoining import Rejoining
from timeweave.protocol.agree import limits
from timeweave.remote.rendezvous import POLL_S


def test_the_spares_of_a_job_that_ends_in_an_error_raise_soon():
    with sharded(spares=3, restore=None) as job:
        job.make_steps(4)
        for host in "h0", "h1":
            strike(job, "kill", host)
        assert job.run(25, lambda: job.ranks[-1].end)
        *members, spare = job.ends()
    assert all(isinstance(end, StateError) for end in members)
    assert isinstance(spare, CollectiveError) and "has ended in an error" in str(spare)


def test_so_does_a_host_that_had_been_replaced():
    with sharded() as job:
        job.cluster.drained.add("h1")
        assert job.run(20, lambda: "h1" not in job.present)
        for host in job.present:
            strike(job, "exit", host)
        assert job.run(25, lambda: job.ranks[1].end)
        assert "has ended in an error" in str(job.ranks[1].end)


@pytest.mark.parametrize(("kind", "for_s"), [("freeze", 60), ("kill", 60), ("exit", 5)])
def test_a_spare_outlasts_the_absence_of_all_ranks(kind, for_s):
    with sharded() as job:
        job.may_load = True
        for host in job.present:
            strike(job, kind, host, for_s)
        job.run(for_s)
        job.make_steps(3)
        assert not any(rank.end for rank in job.ranks)


@pytest.mark.parametrize("per_host", [1, 2])
@pytest.mark.parametrize(("hosts", "move"), [(2, "kill"), (2, "drain")])
def test_a_job_goes_on_if_all_members_restart_after_a_spare_has_taken_a_rank(hosts, move, per_host):
    with sharded(hosts=hosts, per_host=per_host, parts=("own",)) as job:
        strike(job, move, "h0")
        assert job.run(30, lambda: "h0" not in job.present)
        job.make_steps(2)
        if move == "drain":
            strike(job, "kill", "h0")
        job.may_load = True
        for host in job.present:
            strike(job, "kill", host, 2)
        job.run(2)
        job.make_steps(3, within_s=30)
        assert job.loads


def test_a_spare_outlasts_members_that_start_long_after_their_new_agents():
    with sharded() as job:
        job.may_load, lost = True, job.ranks[:-1]
        for rank in lost:
            strike(job, "crash", rank.host, 2)
            job.end(rank)
        job.run(22)
        job.ranks[:-1] = [job.new_rank(rank.id) for rank in lost]
        job.make_steps(3)
        assert not any(rank.end for rank in job.ranks)


def test_a_place_whose_processes_restart_in_turn_is_not_split_with_a_drained_host():
    with sharded(hosts=2, per_host=2, parts=("own",)) as job:
        strike(job, "drain", "h0")
        assert job.run(30, lambda: "h0" not in job.present)
        job.make_steps(2)
        job.may_load = True
        for rank in job.ranks[2:]:
            job.end(rank)
        for rank in 2, 3, 4, 5:
            job.run(5)
            job.ranks[rank] = job.new_rank(rank)
        job.make_steps(3, within_s=30)
        assert job.present == ("h2", "h2", "h1", "h1")


@pytest.mark.parametrize("for_s", [12, 60])
@pytest.mark.parametrize("restarts", ["h1", "h2"])
@pytest.mark.parametrize("moves", [["h0"], ["h1", "h0"]], ids=len)
def test_idle_hosts_and_a_restarted_member_do_not_overrule_a_paused_one(moves, restarts, for_s):
    with sharded(hosts=2, parts=("own",)) as job:
        for host in moves:
            strike(job, "drain", host, 10)
            job.run(15)
        assert set(job.present) == {"h1", "h2"}
        strike(job, "freeze", "h2" if restarts == "h1" else "h1", for_s)
        strike(job, "kill", restarts, 1)
        job.run(1)
        job.make_steps(3)
        assert not job.loads


def test_but_they_go_on_without_one_that_stays_silent():
    with sharded(hosts=2, parts=("own",), rejoin_timeout_s=40) as job:
        strike(job, "drain", "h0", 10)
        job.run(15)
        strike(job, "freeze", "h2")
        strike(job, "kill", "h1", 1)
        job.may_load = True
        job.run(2)
        job.make_steps(3, within_s=60)


@pytest.mark.parametrize("host", ["h4", "h3"], ids=["its own host", "a member's"])
def test_a_spares_wait_does_not_count_as_a_members_silence_in_a_restart(monkeypatch, host):
    def new_rank(job, number):
        holder = Holder(job, number)
        holder.host = host if number == 4 else holder.host
        return holder

    monkeypatch.setattr(Sharded, "new_rank", new_rank)
    monkeypatch.setattr(limits, "SILENCE_S", 6)  # the simulated agents know no other limit
    failures = []
    with sharded(silence_s=6, on_failure=failures.append) as job:
        job.make_steps(3)
        job.run(11)
        strike(job, "freeze", "h2", for_s=1)
        job.cluster.restart_agent("h0", away_s=0.2)
        job.run(3)
        job.make_steps(3)
    assert not failures


def stranded(job, silent, restarted):
    """Returns for how long each process that is left asks, once the last member has gone."""
    strike(job, "freeze", silent)
    strike(job, "kill", restarted, 1)
    start_s, waits_s = job.kernel.now(), []
    job.run(2)
    left = [rank for rank in job.ranks if rank.host != silent]
    for count in range(len(left)):
        assert job.run(400, lambda count=count: sum(bool(rank.end) for rank in left) > count)
        waits_s.append(job.kernel.now() - start_s)
    assert all(isinstance(rank.end, CollectiveError) for rank in left)
    return waits_s


@pytest.mark.parametrize(("arrival_s", "rejoin_s"), [(30, 70), (30, 95), (100, 110)])
def test_a_restart_beside_a_silent_member_raises_after_the_rejoin_timeout(
    monkeypatch, arrival_s, rejoin_s
):
    monkeypatch.setattr("tests.client.simulation.sharded.ARRIVAL_TIMEOUT_S", arrival_s)
    with sharded(hosts=2, parts=("own",), rejoin_timeout_s=rejoin_s) as job:
        waits_s = stranded(job, "h0", "h1")
        assert rejoin_s - 2 < min(waits_s) and max(waits_s) < rejoin_s + 12, waits_s
        told = re.search(r"waited (\d+) s .* started again for rank 0$", str(job.ranks[1].end))
        assert told and rejoin_s <= int(told[1]) <= rejoin_s + POLL_S + 1


def test_a_spare_gets_its_whole_time_though_its_try_was_about_to_end(monkeypatch):
    monkeypatch.setattr("tests.client.simulation.sharded.ARRIVAL_TIMEOUT_S", 60)
    with sharded(hosts=2, parts=("own",), rejoin_timeout_s=50) as job:
        job.run(100)
        for host in job.present:
            strike(job, "freeze", host, 45)
        job.run(45)
        job.make_steps(3)
        assert not job.ranks[2].end


@pytest.mark.parametrize("after_s", [0, 5, 10])
def test_an_idle_host_stays_until_the_wait_for_a_silent_member_is_over(monkeypatch, after_s):
    monkeypatch.setattr("tests.client.simulation.sharded.ARRIVAL_TIMEOUT_S", 30)
    with sharded(hosts=2, parts=("own",), rejoin_timeout_s=70) as job:
        strike(job, "drain", "h0", 10)
        job.run(15)
        strike(job, "freeze", "h2")
        job.run(after_s)
        strike(job, "kill", "h1", 1)
        job.may_load = True
        job.run(2)
        job.make_steps(3, within_s=80)


def test_a_spare_outlasts_a_pause_of_its_own_that_is_longer_than_the_rejoin_timeout(monkeypatch):
    monkeypatch.setattr("tests.client.simulation.sharded.ARRIVAL_TIMEOUT_S", 30)
    with sharded(hosts=2, parts=("own",), rejoin_timeout_s=20) as job:
        job.run(40)
        job.freeze([job.ranks[2]], 60)
        job.run(65)
        assert not job.ranks[2].end
        strike(job, "kill", "h1")
        job.make_steps(3, within_s=30)


def test_a_spare_with_no_time_to_rejoin_stays_while_its_job_lives(monkeypatch):
    def end_try(rejoining, real=Rejoining.end_try):
        real(rejoining)
        rejoining.since_s -= 1e-6  # as a real clock would have gone on

    monkeypatch.setattr(Rejoining, "end_try", end_try)
    monkeypatch.setattr("tests.client.simulation.sharded.ARRIVAL_TIMEOUT_S", 10)
    with sharded(hosts=2, parts=(), rejoin_timeout_s=0) as job:
        job.run(45)
        assert not job.ranks[2].end
        for host in job.present:
            strike(job, "kill", host)
        assert job.run(45, lambda: job.ranks[2].end)


@pytest.mark.parametrize("after_s", [0.02, 0.7])
def test_so_it_does_if_the_pause_begins_before_a_try_has_an_answer(monkeypatch, after_s):
    monkeypatch.setattr("tests.client.simulation.sharded.ARRIVAL_TIMEOUT_S", 30)
    ends, end_try = [], Rejoining.end_try
    monkeypatch.setattr(Rejoining, "end_try", lambda it: ends.append(end_try(it)))
    with sharded(hosts=2, parts=("own",), rejoin_timeout_s=20) as job:
        job.run(25)
        while not ends:
            job.run(0.02)
        job.run(after_s)
        job.freeze([job.ranks[2]], 60)
        job.run(65)
        assert not job.ranks[2].end
        strike(job, "kill", "h1")
        job.make_steps(3, within_s=30)


@pytest.mark.parametrize("kind", ["freeze", "kill"])
def test_a_spare_whose_members_stay_away_is_not_asked_for_its_launchs_id(monkeypatch, kind):
    monkeypatch.setattr("tests.client.simulation.sharded.ARRIVAL_TIMEOUT_S", 30)
    with sharded(hosts=2, parts=("own",), rejoin_timeout_s=40) as job:
        for host in job.present:
            strike(job, kind, host)
        assert job.run(400, lambda: job.ranks[2].end)
        assert str(job.ranks[2].end).endswith("no member of its job has come to give it a rank")


@still_open("an old word of life is dated at the end of its try", "^it still waits")
def test_a_spare_that_loses_its_members_and_the_controller_raises_in_time(monkeypatch):
    monkeypatch.setattr("tests.client.simulation.sharded.ARRIVAL_TIMEOUT_S", 60)
    with sharded(hosts=2, parts=("own",), rejoin_timeout_s=40) as job:
        job.run(5)
        job.cluster.term.die()
        for host in job.present:
            strike(job, "kill", host)
        is_prompt = job.run(60 + 10 + POLL_S, lambda: job.ranks[2].end)
        assert job.run(200, lambda: job.ranks[2].end)
        assert isinstance(job.ranks[2].end, CollectiveError)
        require(is_prompt, "it still waits after the length of a try")


UNANSWERED = still_open("only an answer shows a new process that its launch exists", "gave up")


@pytest.mark.parametrize("after_s", [pytest.param(0, marks=UNANSWERED), 3])
def test_a_restarted_spare_outlasts_45_s_without_a_controller(monkeypatch, after_s):
    monkeypatch.setattr("tests.client.simulation.sharded.ARRIVAL_TIMEOUT_S", 30)
    with sharded(hosts=2, parts=("own",)) as job:
        strike(job, "exit", "h2", 1)
        job.run(0.999 + after_s)
        job.cluster.term.cut_off = True
        job.run(45)
        job.cluster.term.cut_off = False
        require(not job.ranks[2].end, "the spare gave up")
        job.run(10)
        strike(job, "kill", "h1")
        job.make_steps(3, within_s=30)
