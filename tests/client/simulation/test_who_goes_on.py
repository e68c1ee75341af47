"""One lost host never stops a job that has a spare, and spares alone never start it again."""

import pytest

from tests.client.simulation import sharded as stories
from tests.client.simulation.programs import staged
from tests.client.simulation.sharded import sharded, strike
from tests.client.simulation.test_lost_records import restart_all, restore
from tests.client.simulation.test_run import Launch
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave import CollectiveError, JobEnded, State
from timeweave.remote.rendezvous import COPIES, Answer


def turn_the_first_hosts_into_spares(job) -> None:
    """Their new processes were launched as all of the job's ranks, and have never had one."""
    for host in "h0", "h1":
        strike(job, "kill", host, 6)
        job.run(10)
    job.run(40)
    assert job.present == ("h2", "h3")


@pytest.fixture
def short_tries(monkeypatch):
    monkeypatch.setattr(stories, "ARRIVAL_TIMEOUT_S", 30)


@pytest.mark.usefixtures("short_tries")
def test_restarted_spares_do_not_start_the_job_again_beside_a_paused_member():
    with sharded(hosts=2, spares=2, parts=(), rejoin_timeout_s=20) as job:
        turn_the_first_hosts_into_spares(job)
        strike(job, "freeze", "h3", 10)
        strike(job, "exit", "h2")
        job.run(1)
        job.make_steps(3)
        assert not job.loads


@pytest.mark.usefixtures("short_tries")
def test_nor_once_the_controllers_have_lost_the_launch():
    with sharded(hosts=2, spares=2, parts=(), rejoin_timeout_s=20) as job:
        turn_the_first_hosts_into_spares(job)
        restore(job.cluster, {})
        strike(job, "exit", "h0", 1)
        job.run(60)
        assert {entry[1] for entry in job.log[-40:]} == {"h2", "h3"}


@pytest.mark.usefixtures("short_tries")
def test_nor_after_all_ranks_have_left_by_an_error():
    with sharded(hosts=2, spares=2, parts=(), rejoin_timeout_s=20) as job:
        turn_the_first_hosts_into_spares(job)
        for host in job.present:
            strike(job, "exit", host)
        assert all("has ended in an error" in str(end) for end in job.ends())


def when_the_next_generation_forms(job, action) -> None:
    archive = job.cluster.term.rendezvous._archive

    async def write(group, record, revision, real=archive.write):
        if record.membership.generation:
            del archive.write
            action()
        return await real(group, record, revision)

    archive.write = write


@pytest.mark.parametrize("parts", [(), ("own",)], ids=["replicated", "sharded"])
@pytest.mark.parametrize("kind", ["kill", "freeze"])
@pytest.mark.parametrize(("hosts", "per_host"), [(2, 1), (3, 1), (3, 2)])
def test_a_host_may_be_lost_as_a_move_begins(hosts, per_host, kind, parts):
    with sharded(hosts=hosts, spares=2, per_host=per_host, parts=parts, restore=None) as job:
        when_the_next_generation_forms(job, lambda: strike(job, kind, "h0"))
        strike(job, "drain", "h1")
        assert job.run(90, lambda: "h0" not in job.present)
        job.make_steps(3)


@pytest.mark.parametrize("kind", ["kill", "exit"])
def test_deaths_that_one_leader_saw_count_under_the_next(kind):
    with sharded(hosts=3, spares=0, parts=(), restore=None) as job:
        job.run(4)
        for host in "h1", "h2":
            strike(job, kind, host, 40)
        job.run(10)
        for host in ("h1", "h2") * (kind == "exit"):  # its successor will not list the exit
            job.cluster.restart_agent(host, 1)
        job.run(10)
        for host in "h1", "h2":
            job.cluster.clear_memory(host)
        job.cluster.kill_leader()
        job.run(25)
        before = job.ranks[0].state.step
        assert job.run(30, lambda: job.ranks[0].state.step > before + 2)


def test_ranks_that_exit_long_after_they_have_left_the_run_count_as_ended(monkeypatch):
    def main(holder, real=stories.Holder._main):
        with pytest.raises(OSError, match="disk"):
            real(holder)
        holder.kernel.block(60)
        holder.job.cluster.world.after(0, holder.die)

    def compute(holder, group, state, real=stories.Holder.compute):
        if state.step == 12 and holder.host in ("h1", "h2"):
            raise OSError("its disk is full")
        group.arrival_timeout_s = 30
        return real(holder, group, state)

    monkeypatch.setattr(stories.Holder, "_main", main)
    monkeypatch.setattr(stories.Holder, "compute", compute)
    with sharded(hosts=3, spares=2, parts=(), restore=None) as job:
        job.make_steps(15, within_s=100)
        assert job.present == ("h0", "h3", "h4")


def test_a_holder_is_not_outdated_by_members_that_only_waited_for_it():
    with sharded(hosts=2, spares=0, parts=("own",), restore=None) as job:
        strike(job, "freeze", "h1", 45)
        job.run(35)
        strike(job, "kill", "h0", 3)
        job.make_steps(3, within_s=60)


def test_two_new_processes_for_one_rank_both_become_spares():
    with sharded(spares=2) as job:
        strike(job, "kill", "h1", 10)
        job.run(5)
        other = stories.Holder(job, 1)
        other.host = "h5"
        job.run(20)
        assert not any(it.end for it in (*job.ranks, other))
        strike(job, "kill", "h2")
        job.make_steps(3, within_s=30)


def test_a_job_goes_on_if_the_controller_is_lost_before_it_can_move(monkeypatch):
    monkeypatch.setattr(stories, "STEP_S", 8)
    with sharded(parts=()) as job:
        strike(job, "drain", "h1")
        job.run(4)
        job.cluster.term.die()
        job.make_steps(5, within_s=45)
        job.cluster.elect()
        assert job.run(30, lambda: "h1" not in job.present)


@pytest.mark.parametrize("cut_s", [150, 170, 190])
def test_a_job_that_waits_for_a_host_takes_it_back_soon_after_its_cable_is_mended(cut_s):
    with sharded(hosts=3, spares=0, parts=("own",)) as job:
        strike(job, "unplug", "h1", cut_s)
        job.run(cut_s)
        job.make_steps(1, within_s=15)


def test_each_of_two_lost_hosts_gets_the_spare_of_its_size():
    with staged(6) as stage:
        hosts = 0, (1, 2), (3, 4), 5, (6, 7), 8
        launch = Launch(stage, size=9, spares=3, rejoin_timeout_s=20)
        for host, ranks in enumerate(hosts):
            launch.start(ranks, host=f"h{host}")
        stage.kernel.run(3)
        for host in 0, 1:
            stage.kill(host, launch.scripts.pop(host))  # whose first ranks have the same numbers
        assert launch.one_state()["sums"] == [6] * 20


def test_a_drained_host_that_no_spare_fits_holds_up_no_other_move():
    with staged(4) as stage:
        launch = Launch(stage, size=5, steps=40, spares=1)
        for host, ranks in enumerate([(0, 1), 2, 3, 4]):
            launch.start(ranks, host=f"h{host}")
        stage.kernel.run(3)
        stage.cluster.drained.update(["h0", "h2"])
        assert launch.one_state(0, 2, 4)["sums"] == [4] * 40


def test_a_drains_move_is_listed_with_the_others():
    with sharded() as job:
        strike(job, "drain", "h1")
        assert job.run(20, lambda: "h1" not in job.present)
        (move,) = job.cluster.term.rendezvous.health.moves(60)
        assert (move.host, move.to, move.ranks) == ("h1", "h4", (1,))
        assert job.ranks[0].group._subgroups[-1]._request.group.endswith(COPIES)


def test_a_move_counts_on_no_spare_that_no_schedule_can_reach():
    with sharded(spares=2) as job:
        rendezvous = job.cluster.term.rendezvous
        rendezvous._are_joined = lambda _, *hosts: "h4" not in hosts
        assert rendezvous.room_of(job.ranks[0].group._request.group) == {"h5": 1}


def test_the_ranks_of_a_launch_that_reuses_a_finished_ones_id_do_not_exit_with_0():
    with staged(3) as stage:
        Launch(stage, spares=1, steps=2).start().results()
        ends = Launch(stage, spares=1).start().results()
    assert all(isinstance(end, JobEnded) for end in ends)
    assert [isinstance(end, SystemExit) for end in ends] == [False, False, True]


def test_but_a_host_that_was_replaced_and_comes_back_after_the_end_does():
    with staged(3) as stage:
        launch = Launch(stage, spares=1).start()
        stage.kernel.run(3)
        launch.scripts.pop(1).die()
        launch.one_state()
        assert isinstance(launch.start(1).results(1)[0], SystemExit)


def test_no_host_is_left_out_if_that_would_bring_the_group_below_its_min_size():
    def work(group):
        stage.sleep(5)
        with pytest.raises(CollectiveError):
            group.barrier()
        return group.reform(min_size=2).members

    with staged(2) as stage:
        programs = stage.launch(work, range(2), min_size=2)
        stage.kernel.run(3)
        stage.cluster.agents["h1"].cut_s = stage.kernel.now()
        assert stage.results(programs) == [(0, 1)] * 2


@still_open("after a failure a reform gives a silent host only 2.5 s", "^the paused host is out")
def test_a_short_pause_beside_a_death_leaves_out_only_the_dead():
    def work(group):
        with pytest.raises(CollectiveError):
            while True:
                group.barrier()
                stage.sleep(0.1)
        return group.reform().members

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(5)
        stage.kill(3, programs.pop())
        for each in programs[1], stage.cluster.agents["h1"]:
            each.freeze()
            stage.cluster.world.after(14, each.thaw)
        ends = stage.results(programs)
    require(ends[0] != (0, 2), "the paused host is out")
    assert ends == [(0, 1, 2)] * 3


@pytest.mark.parametrize("has_record", [False, True], ids=["no record", "an old one"])
@pytest.mark.parametrize("how", ["reforms", "resumes"])
def test_a_plain_launch_with_all_of_its_ranks_goes_on_from_what_a_restore_has_lost(how, has_record):
    def work(group):
        stage.sleep(5)
        group.reform()
        stage.sleep(15)
        if how == "reforms":
            group.reform()
        group.barrier()
        with group.subgroup(range(3)) as subgroup:
            subgroup.barrier()
        return group.reform().members

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(3)
        backup = dict(stage.cluster.entries) if has_record else {}
        stage.kernel.run(5)
        restore(stage.cluster, backup)
        stage.kernel.run(6)
        if how == "resumes":
            stage.cluster.restart_agent("h1", away_s=1)
        assert stage.results(programs) == [(0, 1, 2)] * 3


NEXT = {"launch": "next", "launch_id": "next"}


def launch_beside_a_silent_one(stage, silent_s, name="train", restarts=False, **options):
    """Returns how the old launch's ranks end. They make steps, but reach no controller."""

    def is_cut_off(host):
        return host in ("h0", "h1") and stage.kernel.now() < heard_s

    old, heard_s = Launch(stage, 2, 200, rejoin_timeout_s=20, job=name).start(), 0
    stage.kernel.run(5)
    heard_s = stage.kernel.now() + silent_s
    rendezvous = stage.cluster.term.rendezvous
    note_holdings, answer_peek = rendezvous.note_holdings, rendezvous._answer_peek

    async def peek(join, hold_s):
        return Answer() if is_cut_off(join.host) else await answer_peek(join, hold_s)

    rendezvous.note_holdings = lambda host, its: is_cut_off(host) or note_holdings(host, its)
    rendezvous._answer_peek = peek
    stage.kernel.run(8)
    new = Launch(stage, 2, 200, restore=lambda _: 0, **{"job": name} | options)
    for rank in 0, 1:
        new.start(rank, host=f"h{rank + 2}")
    if restarts:  # the next leader hears all hosts
        stage.kernel.run(20)
        restart_all(stage.cluster, 1)
    ends = old.results(within_s=300)
    new.one_state()
    return ends, max(step for _, step, _ in old.applied)


@pytest.mark.parametrize(
    "options", [NEXT, NEXT | {"restarts": True}, {"launch_id": "next"}], ids=str
)
def test_a_launch_that_was_cut_off_ends_once_it_hears_that_its_job_was_launched_again(options):
    with staged(4) as stage:
        ends, last_step = launch_beside_a_silent_one(stage, 40, **options)
    assert last_step < 100
    assert all(isinstance(end, CollectiveError) and "launch" in str(end) for end in ends)


def test_a_launch_that_waits_in_a_reform_for_silent_hosts_is_not_ended_by_another():
    with staged(6) as stage:
        old = Launch(stage, 3, 40, job="train").start()
        stage.kernel.run(5)
        for host in 1, 2:
            for each in old.scripts[host], stage.cluster.agents[f"h{host}"]:
                each.freeze()
                stage.cluster.world.after(70, each.thaw)
        stage.kernel.run(35)
        new = Launch(stage, 3, job="train", **NEXT)
        for rank in range(3):
            new.start(rank, host=f"h{rank + 3}")
        assert old.one_state()["sums"][-1] == 3


def test_so_do_its_steps_if_the_new_processes_have_its_id():
    with staged(4) as stage:
        assert launch_beside_a_silent_one(stage, 40)[1] < 100


@pytest.mark.parametrize(("silent_s", "job"), [(14, "train"), (40, "another")])
def test_but_not_after_a_pause_or_for_another_job(silent_s, job):
    with staged(4) as stage:
        ends, _ = launch_beside_a_silent_one(stage, silent_s, job=job, launch="b", launch_id="b")
    assert all(isinstance(end, State) for end in ends)


@still_open("nothing tells a relaunch from an unrelated job", "^both went on")
def test_a_job_with_no_name_does_not_run_beside_its_relaunch():
    with staged(4) as stage:
        _, last_step = launch_beside_a_silent_one(stage, 40, "default", **NEXT)
    require(last_step < 100, "both went on")


def test_the_controllers_own_deafness_is_no_silence_of_a_launch():
    with staged(4) as stage:
        old, rendezvous = Launch(stage, 2, 100, job="train").start(), stage.cluster.term.rendezvous
        stage.kernel.run(5)
        rendezvous.note_holdings = lambda *_: None
        stage.kernel.run(25)
        new = Launch(stage, 2, job="train", **NEXT)
        for rank in 0, 1:
            new.start(rank, host=f"h{rank + 2}")
        stage.kernel.run(2)
        del rendezvous.note_holdings
        old.one_state()
