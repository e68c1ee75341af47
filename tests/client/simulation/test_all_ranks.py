"""A launch with spares makes no step without all of its ranks, whenever its spares were added."""

import pytest

from tests.client.simulation.programs import staged
from tests.client.simulation.sharded import sharded, strike
from tests.client.simulation.test_lost_records import restore
from tests.client.simulation.test_run import Launch
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave import CollectiveError, JobEnded, State
from timeweave.client.collectives.calls import Calls
from timeweave.client.elastic.newcomers import LABEL, TELL_EVERY
from timeweave.control.groups.membership.history import Doubt


def lose_the_controllers(cluster, for_s: float) -> None:
    cluster.term.die()
    cluster.world.after(for_s, cluster.elect)


@pytest.mark.parametrize("is_a_former_member", [False, True])
@pytest.mark.parametrize("outage_s", [0, 12])
@pytest.mark.parametrize("late_by", ["freeze", "crash", "unplug", "exit", "drain"])
def test_no_step_lacks_a_rank_though_the_spare_is_heard_late(late_by, outage_s, is_a_former_member):
    """`compute` there requires all ranks."""
    with sharded(parts=()) as job:
        spare = "h2" if is_a_former_member else "h4"
        if is_a_former_member:
            strike(job, "kill", spare, 10)
            job.run(15)
        if outage_s:
            lose_the_controllers(job.cluster, outage_s)
        strike(job, late_by, spare, 40)
        job.run(outage_s / 3)
        strike(job, "kill", "h1")
        job.run(1)
        job.make_steps(3)
        assert job.present[1] == spare


def test_with_no_spare_left_it_waits_for_a_replacement():
    with staged(4) as stage:
        launch = Launch(stage, size=4, spares=1).start()
        for rank in 0, 1:
            stage.kernel.run(3)
            launch.scripts[rank].die()
        stage.kernel.run(100)
        assert launch.start(1).one_state(1, 2, 3)["sums"] == [3] * 20


def test_and_then_raises_with_the_way_to_shrink(caplog):
    with staged(4) as stage:
        launch = Launch(stage, size=4, spares=1, rejoin_timeout_s=20).start()
        for rank in 0, 1:
            stage.kernel.run(3)
            launch.scripts[rank].die()
        for error in launch.results(2, 3, within_s=30):
            assert type(error) is CollectiveError and "only if run() is given min_size" in str(
                error
            )
    assert {size for *_, size in launch.applied} == {3}
    assert any(words.startswith("the job lacks rank 1") for words in caplog.messages)


@pytest.mark.parametrize(("min_size", "goes_on"), [(2, True), (3, False)])
def test_min_size_says_how_far_it_may_shrink(min_size, goes_on):
    with staged(4) as stage:
        launch = Launch(stage, size=4, spares=1, min_size=min_size, rejoin_timeout_s=20).start()
        for rank in 0, 1:
            stage.kernel.run(3)
            launch.scripts[rank].die()
        assert [isinstance(end, State) for end in launch.results(2, 3)] == [goes_on] * 2
    assert {size for *_, size in launch.applied} == ({2, 3} if goes_on else {3})


def with_a_later_spare(stage) -> Launch:
    launch = Launch(stage, size=2, steps=120, on_failure=(failures := []).append).start()
    launch.failures = failures
    stage.kernel.run(3)
    launch.start(2, size=3, spares=1)
    stage.kernel.run(3)
    return launch


@pytest.mark.parametrize("victim", [0, 1])
@pytest.mark.parametrize("outage_s", [0, 12])
def test_a_later_spare_takes_a_lost_rank(victim, outage_s):
    with staged(3) as stage:
        launch = with_a_later_spare(stage)
        if outage_s:
            lose_the_controllers(stage.cluster, outage_s)
            launch.scripts[2].freeze()
            stage.cluster.world.after(40, launch.scripts[2].thaw)
        stage.kill(victim, launch.scripts.pop(victim))
        assert launch.one_state()["sums"] == [2] * 120


@pytest.mark.parametrize("victim", [0, 1])
def test_a_drain_moves_a_rank_to_a_later_spare_with_no_failure(victim):
    with staged(3) as stage:
        launch = with_a_later_spare(stage)
        stage.cluster.drained.add(f"h{victim}")
        drained_at = launch.applied[-1][1]
        assert launch.one_state(1 - victim, 2)["sums"] == [2] * 120 and not launch.failures
        (told,) = launch.results(victim)
    assert isinstance(told, JobEnded) and isinstance(told, SystemExit)
    assert min(step for host, step, _ in launch.applied if host == 2) < drained_at + TELL_EVERY + 8


@pytest.mark.parametrize("returns_by", ["thawing", "a restart"])
def test_a_host_that_was_launched_before_the_spare_can_be_the_next_spare(returns_by):
    with staged(3) as stage:
        launch = with_a_later_spare(stage)
        launch.scripts[1].freeze() if returns_by == "thawing" else launch.scripts[1].die()
        stage.kernel.run(30)
        launch.scripts[1].thaw() if returns_by == "thawing" else launch.start(1)
        stage.kernel.run(5)
        stage.kill(0, launch.scripts.pop(0))
        assert launch.one_state()["sums"] == [2] * 120


def test_a_later_spare_takes_a_rank_that_the_job_has_gone_on_without():
    with staged(4) as stage:
        launch = Launch(stage, steps=60).start()
        stage.kernel.run(3)
        stage.kill(1, launch.scripts.pop(1))
        stage.kernel.run(8)
        sums = launch.start(3, size=4, spares=1).one_state()["sums"]
    assert 2 in sums and sums[-20:] == [3] * 20


def test_a_new_launch_under_the_name_of_one_with_spares_may_shrink():
    with staged(3) as stage:
        Launch(stage, spares=1, steps=2).start().results()
        launch = Launch(stage, launch_id="another").start()
        assert stage.kernel.run(60, lambda: launch.applied)
        stage.kill(1, launch.scripts.pop(1))
        assert launch.one_state()["sums"][-1] == 2


REFUSED = still_open("they may have gone on alone before a rollback", "^the reform was refused")


@pytest.mark.parametrize(
    ("dead", "how"),
    [
        (["h0"], "crash"),
        (["h0"], "lose power"),
        (["h0", "h2"], "crash"),
        pytest.param(["h0", "h2"], "lose power", marks=REFUSED),
    ],
    ids=str,
)
def test_a_job_outlives_hosts_that_die_while_the_controllers_restart(dead, how):
    """Each shard has a living holder, and a spare waits for each place."""
    with sharded(spares=2) as job:
        restore(job.cluster, dict(job.cluster.entries))
        for host in dead:
            strike(job, "kill", host, 5)
            if how == "lose power":
                job.cluster.clear_memory(host)
        job.run(2)
        job.run(90, lambda before=job.applied: job.applied > before)
        waits = [each.waiting for each in job.cluster.term.rendezvous._meetings.values()]
        require(not any(isinstance(each, Doubt) for each in waits), "the reform was refused")
        job.make_steps(3, within_s=10)


def test_a_wide_group_hears_of_its_spare_by_an_all_gather(monkeypatch):
    monkeypatch.setattr("timeweave.client.elastic.newcomers.CHEAP_PLAN_HOSTS", 1)
    labels, all_to_all = set(), Calls.all_to_all
    monkeypatch.setattr(
        Calls,
        "all_to_all",
        lambda calls, *args: labels.add(calls.label) or all_to_all(calls, *args),
    )
    with staged(3) as stage:
        launch = Launch(stage, size=3, spares=1, steps=60, on_failure=(failures := []).append)
        launch.start()
        stage.kernel.run(3)
        stage.cluster.drained.add("h1")
        drained_at = launch.applied[-1][1]
        assert launch.one_state(0, 2)["sums"] == [2] * 60 and not failures
    assert min(step for host, step, _ in launch.applied if host == 2) < drained_at + 8
    assert LABEL not in labels
